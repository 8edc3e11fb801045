# Latency by route, and a dashboard

Status: in the product.

A trial found no metric of a request's latency, and no dashboard. A new metric must have a bounded number of series, tell nobody more than the API does, and cost an edit nothing that can be measured.

## What is timed

The time until an answer begins. Timing the whole answer would put a watch of an hour and a slow client's download among the node's delays.
Labels come from the table of routes, so no request can add one: at most three outcomes for each route, each made at its first use.
An edit pays two readings of the monotonic clock and one observation. `BenchmarkStopwatch` gave 93 to 123 ns on one to three crowded cores, with no allocation.
Timing only a sample of edits was not built: it would save that, and make the counts estimates.

## Who sees what

| | why |
| --- | --- |
| routes: any credential | They name no document, but show when somebody erases or raises a wall. |
| spend by agent: the right of `GET /v1/pool/usage` | It was first given to any credential. So a person behind a wall could read which agents were at work, and how hard, though the API refuses them that. |

The second has a price: Prometheus needs a reader of every document for one panel and one alert. A role for monitoring alone would be better, and is not built.

## The dashboard

A real Prometheus scrapes three secure nodes, and every query must give a number. Spend, readiness and the median edit are checked against what the test did.
That at once found a series with no agent, which would have been a line without a name. Grafana itself is in neither Debian 12 nor the conda-forge that we could reach, so **the file has not been opened in Grafana**.
