// An agent that answers in a chat, and may look things up first. The model's words go into the document
// `chats/ID` as they come, so whoever watches that sees them. It speaks the API of OpenAI's chat completions.
import { type HandlerContext, type HttpPart, type HttpReply, program } from "tidewell";

type Config = { url: string; model: string };
type ToolCall = { id: string; type: "function"; function: { name: string; arguments: string } };
type Message = {
  role: "user" | "assistant" | "tool";
  content: string;
  tool_calls?: ToolCall[];
  tool_call_id?: string;
};
/** What has come of one attempt. `unread` is the start of a line whose end is yet to come. */
type Draft = { attempt: number; content: string; calls: ToolCall[]; unread: string; isWhole: boolean };
export type Chat = { messages: Message[]; draft?: Draft; error?: string };
type Delta = {
  content?: string;
  tool_calls?: { index: number; id?: string; function?: Partial<ToolCall["function"]> }[];
};
type Ctx = HandlerContext<Config>;

const MOST_STEPS = 8;
const TOOLS = [
  {
    type: "function",
    function: {
      name: "read_note",
      description: "Gives the team's note with this name.",
      parameters: { type: "object", properties: { name: { type: "string" } }, required: ["name"] },
    },
  },
];

const newDraft = (attempt: number): Draft => ({
  attempt,
  content: "",
  calls: [],
  unread: "",
  isWhole: false,
});

function askModel(ctx: Ctx, id: string, messages: Message[]): void {
  ctx.set<Chat>(id, { messages, draft: newDraft(0) });
  ctx.request(ctx.config.url, {
    headers: { authorization: ctx.secret("model-key") },
    body: { model: ctx.config.model, messages, tools: TOOLS, stream: true },
    key: id,
    retry: { attempts: 3 },
    limit: { name: "model", atOnce: 200 },
    streamTo: "_part",
    replyTo: "_done",
    context: id,
  });
}

function addDelta(draft: Draft, delta: Delta): void {
  draft.content += delta.content ?? "";
  for (const { index, id = "", function: more } of delta.tool_calls ?? []) {
    draft.calls[index] ??= { id, type: "function", function: { name: more?.name ?? "", arguments: "" } };
    draft.calls[index].function.arguments += more?.arguments ?? "";
  }
}

function useTool(ctx: Ctx, { id, function: tool }: ToolCall): Message {
  try {
    const note = ctx.get(`notes/${JSON.parse(tool.arguments).name}`);
    return { role: "tool", tool_call_id: id, content: JSON.stringify(note ?? "There is no such note.") };
  } catch (mistake) {
    return { role: "tool", tool_call_id: id, content: String(mistake) };
  }
}

export default program({
  on: {
    say(ctx: Ctx, { chat, text }: { chat: string; text: string }) {
      const { messages = [], draft } = ctx.get<Chat>(`chats/${chat}`) ?? {};
      if (draft) ctx.reject("still_answering");
      askModel(ctx, `chats/${chat}`, [...messages, { role: "user", content: text }]);
    },

    // The model's connection is closed, and `_done` gets the error `cancelled`.
    stop: (ctx: Ctx, { chat }: { chat: string }) => ctx.cancel(`chats/${chat}`),

    _part(ctx: Ctx, { context: id, attempt, text }: HttpPart<string>) {
      const chat = ctx.get<Chat>(id);
      if (!chat?.draft) return;
      const draft = chat.draft.attempt === attempt ? chat.draft : newDraft(attempt);
      const lines = (draft.unread + text).split("\n");
      draft.unread = lines.pop() ?? "";
      for (const line of lines.filter((line) => line.startsWith("data:"))) {
        const data = line.slice("data:".length).trim();
        if (data === "[DONE]") draft.isWhole = true;
        else addDelta(draft, JSON.parse(data).choices?.[0]?.delta ?? {});
      }
      ctx.set<Chat>(id, { ...chat, draft });
    },

    _done(ctx: Ctx, reply: HttpReply<string>) {
      const id = reply.context;
      const { messages = [], draft } = ctx.get<Chat>(id) ?? {};
      if (!draft) return;
      const end = (error?: string) => ctx.set<Chat>(id, { messages, error });
      if (reply.error) return end(reply.error.code === "cancelled" ? "Stopped." : reply.error.message);
      if (reply.status !== 200) return end(`The model answered ${reply.status}: ${reply.body}`);
      if (!draft.isWhole || draft.attempt !== reply.attempts) return end("The model's answer broke off.");
      const { content, calls } = draft;
      messages.push({ role: "assistant", content, ...(calls.length > 0 && { tool_calls: calls }) });
      if (calls.length === 0) return end();
      messages.push(...calls.map((call) => useTool(ctx, call)));
      const turn = messages.slice(messages.map(({ role }) => role).lastIndexOf("user"));
      const steps = turn.filter(({ role }) => role === "assistant").length;
      if (steps >= MOST_STEPS) return end("The model has not come to an answer.");
      askModel(ctx, id, messages);
    },
  },
});
