# A clause for an agent

Status: stands.

An independent trial found that an agent read a clause without its number, its footnotes or its pending changes. A reason that was sent with a rejection got 200, and was dropped.

## The form of the answer

| option | |
| --- | --- |
| one text, with numbers, notes' marks and changes written in | easiest for a model to read, but it would quote those marks, and get `no_match` |
| let the MCP tool join `outline`, `structure` and the two lists | HTTP clients gain nothing, and the lists miss what begins before the clause |
| **exact paragraphs, with the rest in fields beside them** | chosen |

The paragraphs are one operation. The two lists are the existing ones, asked at its version, so they keep their bounds on memory. They now find what reaches into a range from its pins, without decoding every earlier suggestion.

A number that is not found is looked for again in a fresh text, since a refusal cannot say that it is stale.

Medians of 21 requests, with three sites on three cores of a busy machine:

| request | one line | 3 MB from Word, near its end |
| --- | --- | --- |
| `clause?around` | 0.6 ms | 76 ms |
| `clause?number` | 0.8 ms | 92 ms |
| `outline`, for comparison | | 43 ms |
| `structure`, for comparison | | 24 ms |

A label depends on all the paragraphs before it, and nothing is kept between requests. We guessed that sharing the labels between the search and the view would help. It showed no gain: the run before it gave 63 and 88 ms.

## A rejection's reason

| option | |
| --- | --- |
| a comment on the clause | a second edit, which could outlive a rejection that lost to an acceptance, and which someone must resolve |
| keep rejected suggestions as pins | they would pile up in the text, as outdated ones do |
| **the reason of the decision's own edit** | chosen. It is there exactly if that rejection won, and expires or is erased with the history |

So the author reads it in the history. A retry of the suggestion still says only `rejected`.
