// Calls the gateway with both providers' own SDKs, changing only the base URL and the key.
// Usage: node sdks.mjs NODE_URL CREDENTIAL. The document "sdks" exists, and "sdks-spent" has a budget of 0.
import assert from "node:assert/strict";
import Anthropic from "@anthropic-ai/sdk";
import OpenAI from "openai";

const [node, apiKey] = process.argv.slice(2);
const openai = (doc, key = apiKey) => new OpenAI({ baseURL: `${node}/v1/docs/${doc}/openai/v1`, apiKey: key, maxRetries: 0 });
const anthropic = (doc, key = apiKey) => new Anthropic({ baseURL: `${node}/v1/docs/${doc}/anthropic`, apiKey: key, maxRetries: 0 }).messages;

const ask = (content = "sdks: the Buyer shall pay") => ({ model: "m", max_tokens: 100, messages: [{ role: "user", content }] });
const said = "sdks: the Buyer must pay";
const schema = { type: "object", properties: { text: { type: "string" } } };

{
  const chat = openai("sdks").chat.completions;
  const { data, response } = await chat.create(ask()).withResponse();
  assert.equal(data.choices[0].message.content, said);
  assert.ok(response.headers.get("quillmesh-reservation"));

  // This agent did not ask for the usage, so no chunk may come without a choice.
  let text = "";
  for await (const chunk of await chat.create({ ...ask(), stream: true })) text += chunk.choices[0].delta.content ?? "";
  assert.equal(text, said);

  const tools = [{ type: "function", function: { name: "rewrite", parameters: schema } }];
  const called = await chat.stream({ ...ask(), tools, stream_options: { include_usage: true } }).finalChatCompletion();
  const [call] = called.choices[0].message.tool_calls;
  assert.deepEqual(JSON.parse(call.function.arguments), { text: said });
  assert.ok(called.usage.total_tokens > 0);
  const messages = [...ask().messages, called.choices[0].message, { role: "tool", tool_call_id: call.id, content: "sdks: done" }];
  assert.equal((await chat.create({ model: "m", tools, messages })).choices[0].message.content, "sdks: done");

  await assert.rejects(openai("sdks-spent").chat.completions.create(ask()), (e) => e instanceof OpenAI.RateLimitError && e.code === "no_headroom");
  await assert.rejects(openai("sdks", "wrong").chat.completions.create(ask()), OpenAI.AuthenticationError);
  await assert.rejects(chat.create(ask([{ type: "image_url", image_url: { url: "https://example.com/a.png" } }])), /400.*image_url/);
  await assert.rejects(chat.stream(ask("sdks break")).finalChatCompletion(), /charged in full/);
}

{
  const { responses } = openai("sdks");
  const first = { model: "m", input: ask().messages[0].content };
  const { data, response } = await responses.create(first).withResponse();
  assert.equal(data.output_text, said);
  assert.ok(response.headers.get("quillmesh-reservation"));
  assert.ok((await responses.inputTokens.count(first)).input_tokens > 0);

  let text = "";
  for await (const event of await responses.create({ ...first, stream: true })) text += event.delta ?? "";
  assert.equal(text, said);
  assert.equal((await responses.stream({ ...first, max_output_tokens: 2 }).finalResponse()).status, "incomplete");

  const tools = [{ type: "function", name: "rewrite", parameters: schema, strict: true }];
  const { output } = await responses.stream({ ...first, tools }).finalResponse();
  const call = output.find((item) => item.type === "function_call");
  assert.deepEqual(JSON.parse(call.arguments), { text: said });
  const input = [...ask().messages, ...output, { type: "function_call_output", call_id: call.call_id, output: "sdks: done" }];
  assert.equal((await responses.create({ model: "m", tools, input })).output_text, "sdks: done");

  await assert.rejects(openai("sdks-spent").responses.create(first), (e) => e instanceof OpenAI.RateLimitError && e.code === "no_headroom");
  await assert.rejects(openai("sdks", "wrong").responses.inputTokens.count(first), OpenAI.AuthenticationError);
  await assert.rejects(responses.create({ ...first, previous_response_id: data.id }), /400.*previous_response_id/);
  await assert.rejects(responses.create({ ...first, tools: [{ type: "web_search" }] }), /400.*web_search/);
  await assert.rejects(responses.stream({ ...first, input: "sdks break", max_output_tokens: 100 }).finalResponse(), /charged in full/);
}

{
  const chat = anthropic("sdks");
  assert.ok((await chat.countTokens({ model: "m", messages: ask().messages })).input_tokens > 0);
  const { data, response } = await chat.create(ask()).withResponse();
  assert.equal(data.content[0].text, said);
  assert.ok(response.headers.get("quillmesh-reservation"));
  assert.equal(await chat.stream(ask()).finalText(), said);

  const tools = [{ name: "rewrite", input_schema: schema }];
  const { content } = await chat.stream({ ...ask(), tools }).finalMessage();
  assert.deepEqual(content[0].input, { text: said });
  const result = { role: "user", content: [{ type: "tool_result", tool_use_id: content[0].id, content: "sdks: done" }] };
  const messages = [...ask().messages, { role: "assistant", content }, result];
  assert.equal((await chat.create({ ...ask(), tools, messages })).content[0].text, "sdks: done");

  await assert.rejects(anthropic("sdks-spent").create(ask()), (e) => e instanceof Anthropic.RateLimitError && e.error.error.type === "rate_limit_error");
  await assert.rejects(anthropic("sdks", "wrong").create(ask()), Anthropic.AuthenticationError);
  await assert.rejects(chat.create({ ...ask(), tools: [{ type: "web_search_20250305", name: "web_search" }] }), /400.*web_search/);
  await assert.rejects(chat.stream(ask("sdks break")).finalText(), /charged in full/);
}
