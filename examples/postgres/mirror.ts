// Keeps a PostgreSQL table equal to the documents of a change feed's spaces.
//
// Each page commits together with its cursor, so the process may be killed at any moment.
//
//   TIDEWELL_URL=… TIDEWELL_TOKEN=… DATABASE_URL=… npx tsx examples/postgres/mirror.ts FEED [PART]
import pg from "pg";
import { stringify } from "tidewell";
import { Admin, type Change, type DocumentChange } from "tidewell/server";

const [feed, part = "1/1"] = process.argv.slice(2) as [string?, `${number}/${number}`?];
const { TIDEWELL_URL: url, TIDEWELL_TOKEN: token, DATABASE_URL: connectionString } = process.env;
if (!feed || !url || !token) throw new Error("name a feed, and set TIDEWELL_URL and TIDEWELL_TOKEN");
const consumer = `${feed} ${part}`;

// `json` keeps each value as it is, where `jsonb` would refuse a string with \u0000.
const TABLES = `
  select pg_advisory_xact_lock(0);
  create table if not exists cursors (consumer text primary key, cursor text not null);
  create table if not exists documents (
    space text, id text, tenant bigint not null, value json not null, consumer text not null, primary key (space, id)
  )`;

/** PostgreSQL's text holds no zero byte, so ids have it as `\0`, and a backslash doubled. */
const asText = (id: string): string => id.replaceAll("\\", "\\\\").replaceAll("\0", "\\0");

async function apply(db: pg.Client, changes: Change[]): Promise<void> {
  const spaces = new Map<string, Map<string, DocumentChange>>();
  const emptied: string[] = [];
  for (const change of changes) {
    if (change.space === undefined) {
      spaces.clear();
      await db.query("delete from documents where consumer = $1", [consumer]);
    } else if (change.reset) {
      spaces.delete(change.space);
      emptied.push(change.space);
    } else {
      spaces.set(change.space, (spaces.get(change.space) ?? new Map()).set(change.id, change));
    }
  }
  const last = [...spaces.values()].flatMap((documents) => [...documents.values()]);
  const [gone, kept] = [last.filter((it) => it.deleted), last.filter((it) => !it.deleted)];
  const keysOf = (all: DocumentChange[]) => [all.map((it) => it.space), all.map((it) => asText(it.id))];
  await db.query("delete from documents where space = any($1)", [emptied]);
  await db.query(
    "delete from documents where (space, id) in (select * from unnest($1::text[], $2::text[]))",
    keysOf(gone),
  );
  await db.query(
    `insert into documents select *, $5 from unnest($1::text[], $2::text[], $3::bigint[], $4::json[])
     on conflict (space, id) do update set tenant = excluded.tenant, value = excluded.value, consumer = $5`,
    [...keysOf(kept), kept.map((it) => it.tenant), kept.map((it) => stringify(it.value)), consumer],
  );
}

const db = new pg.Client({ connectionString });
await db.connect();
await db.query(TABLES);
// A second process for the same part waits here until the first has gone.
await db.query("select pg_advisory_lock(1, hashtext($1))", [consumer]);
const after = (await db.query("select cursor from cursors where consumer = $1", [consumer])).rows[0]?.cursor;

const onOutage = (error: Error) => console.error(`${error.message}; still trying`);
for await (const page of new Admin({ url, token }).changes(feed, { after, part, follow: true, onOutage })) {
  await db.query("begin");
  await apply(db, page.changes);
  await db.query("insert into cursors values ($1, $2) on conflict (consumer) do update set cursor = $2", [
    consumer,
    page.next,
  ]);
  await db.query("commit");
}
