// The cluster's change feeds, and the newest changes of the one that the address names.
import { address } from "./address.js";
import { type Api, ApiError } from "./api.js";
import { badge, code, count, exactly, group, h, muted, note, row, shorten, table } from "./dom.js";
import { written } from "./json.js";
import { Panel, polled, type View } from "./view.js";

type Feed = { name: string; prefix: string; keepMs: number };
type Change = {
  space?: string;
  seq?: number;
  id?: string;
  deleted?: boolean;
  user?: string | null;
  value?: unknown;
};
type Page = { changes: Change[]; next: string; more: boolean };

const NAME = /^\w[\w.-]*$/;
const MOST_CHANGES = 50;
const PAGE_BYTES = 100_000;
const POLL_MS = 1000;
const VALUE_LENGTH = 120;
const UNITS = Object.entries({ d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000, ms: 1 });

function keeps(ms: number): string {
  const [unit, length] = UNITS.find(([, length]) => ms % length === 0) ?? ["ms", 1];
  return `${count(ms / length)} ${unit}`;
}

function drawFeeds({ feeds }: { feeds: Feed[] }, space: string) {
  const cells = ({ name, prefix, keepMs }: Feed) =>
    row(
      h("a", { href: address("Feeds", space, { feed: name }) }, name),
      prefix ? code(`${prefix}*`) : "all",
      keeps(Number(JSON.stringify(keepMs))),
    );
  return table(
    ["Feed", "Spaces", "Keeps"],
    feeds.map(cells),
    "No feeds. `tidewell feeds add NAME` adds one.",
  );
}

function drawChange({ space, seq, id, deleted, user, value }: Change) {
  const content = deleted ? badge("deleted", "warn") : code(shorten(written(value), VALUE_LENGTH));
  return row(
    space ? h("a", { href: address("Documents", space) }, space) : "all",
    JSON.stringify(seq) ?? "",
    id === undefined ? badge("reset", "bad") : exactly(id),
    id !== undefined && content,
    user ?? muted("none"),
  );
}

/** It has a cursor of its own, so it takes nothing from the feed's consumers. */
function newest(api: Api, feed: string) {
  const panel = new Panel(`Changes of ${feed}`);
  let [after, changes, hasSkipped]: [string, Change[], boolean] = ["now", [], false];
  const draw = (shown: { changes: Change[]; hasSkipped: boolean }) =>
    group(
      table(
        ["Space", "Seq", "Document", "Value", "User"],
        shown.changes.slice(0, MOST_CHANGES).map(drawChange),
        "Nothing has changed since this page was opened.",
      ),
      shown.changes.length > MOST_CHANGES && note(`Only the newest ${MOST_CHANGES} changes are shown.`),
      shown.hasSkipped && note("This is a sample, since the feed has more changes than a page can show."),
    );
  const follow = async () => {
    const query = new URLSearchParams({ after, bytes: `${PAGE_BYTES}` });
    const page = await api.get<Page>(`/v1/feeds/${feed}/changes?${query}`).catch((error) => {
      if (error instanceof ApiError && error.code === "not_found") [after, changes] = ["now", []];
      throw error;
    });
    changes = [...page.changes.reverse(), ...changes].slice(0, MOST_CHANGES + 1);
    hasSkipped ||= page.more;
    after = page.more ? "now" : page.next;
    panel.showUnlessInUse({ changes, hasSkipped }, draw);
  };
  return panel.repeat(api.signal, follow, POLL_MS);
}

export const feeds: View = (api, _, space) => {
  const feed = new URLSearchParams(location.hash.slice(1)).get("feed") ?? "";
  const list = polled<{ feeds: Feed[] }>(api, "Feeds", "/v1/feeds", (all) => drawFeeds(all, space));
  return NAME.test(feed) ? [list, newest(api, feed)] : [list];
};
