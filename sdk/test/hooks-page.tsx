// A page with every hook, for a server to render and a browser to take over.
/** @jsxRuntime automatic */
import { StrictMode, useEffect, useState } from "react";
import { createRoot, hydrateRoot } from "react-dom/client";
import { Client, type ClientOptions } from "../src/index.js";
import { useCall, useDerived, useDocument, usePages, useQuery, type Watched } from "../src/react/index.js";
import type Ranked from "./ranked.js";
import type { Item } from "./ranked.js";

const told = ({ value, isLoading, isLive, error }: Watched<unknown>) =>
  [JSON.stringify(value), isLoading && "loading", isLive && "live", error?.name].filter(Boolean).join(" ");

function Panel({ client, id }: { client: Client; id: string }) {
  const ranked = client.program<typeof Ranked>("ranked");
  const { rows, hasMore, loadMore } = usePages(ranked, "list", {}, { pageSize: 2 });
  const put = useCall(ranked, "put", {
    optimistic: ({ id, rank }) => ({ documents: { [id]: () => ({ rank }) } }),
  });
  return (
    <section>
      <p>document: {told(useDocument<Item>(client, id))}.</p>
      <p>derived: {told(useDerived(ranked, "count"))}.</p>
      <p>query: {told(useQuery(ranked, "rank", { id }))}.</p>
      <p>kept: {told(useQuery(ranked, "rank", { id }, { keepPrevious: true }))}.</p>
      <p>skipped: {told(useQuery(ranked, "rank", { id: "never" }, { skip: true }))}.</p>
      <p>
        pages: {rows.map(({ value }) => value.rank).join()}
        {hasMore && "…"}.
      </p>
      <p>call: {put.isPending ? "pending" : (put.error?.name ?? "idle")}.</p>
      <input type="button" value="more" onClick={loadMore} />
      <input type="button" value="refused" onClick={() => put.call({ id, rank: -1 })} />
    </section>
  );
}

export function App({ client }: { client: Client }) {
  const [id, setId] = useState("items/1");
  // StrictMode runs this once at the start too.
  useEffect(() => () => client.close(), [client]);
  return (
    <>
      <input aria-label="id" value={id} onChange={({ target }) => setId(target.value)} />
      {id && [1, 2].map((key) => <Panel key={key} client={client} id={id} />)}
    </>
  );
}

export function hydrate(options: ClientOptions): void {
  hydrateRoot(
    document.querySelector("main") as Element,
    <StrictMode>
      <App client={new Client(options)} />
    </StrictMode>,
  );
}

export function render(options: ClientOptions): void {
  createRoot(document.body.appendChild(document.createElement("div"))).render(
    <StrictMode>
      <App client={new Client(options)} />
    </StrictMode>,
  );
}

/** Returns a function that puts a new panel in the place of the last. */
export function mounter(options: ClientOptions): (key: number, id: string) => void {
  const [root, client] = [
    createRoot(document.body.appendChild(document.createElement("div"))),
    new Client(options),
  ];
  return (key, id) => root.render(<Panel key={key} client={client} id={id} />);
}

export function useTypes(client: Client) {
  const ranked = client.program<typeof Ranked>("ranked");
  // @ts-expect-error: there is no such query
  useQuery(ranked, "none");
  // @ts-expect-error: it needs its arguments
  useQuery(ranked, "rank");
  // @ts-expect-error: it takes no page
  usePages(ranked, "rank", { id: "" });
  // @ts-expect-error: a rank is a number
  useQuery(ranked, "rank", { id: "" }).value?.length;
  // @ts-expect-error: an item has no name
  usePages(ranked, "list", {}).rows[0]?.value.name;
  // @ts-expect-error: the payload lacks its rank
  useCall(ranked, "put").call({ id: "" });
  // @ts-expect-error: a count is a number
  useCall(ranked, "put", { optimistic: () => ({ derive: { count: () => "many" } }) });
}
