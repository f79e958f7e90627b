// The cluster's spaces: the failing ones first, and then the busiest.
import { address } from "./address.js";
import { badge, count, form, group, h, note, row, table } from "./dom.js";
import { Panel, type View } from "./view.js";

type Space = Record<"bytes" | "failures" | "pendingEvents" | "eventsPerSecond", number> & {
  name: string;
  deleting: boolean;
};

const MOST_SPACES = 100;
const UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

function size(bytes: number): string {
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), UNITS.length - 1);
  return `${Number((bytes / 1024 ** power).toFixed(1))} ${UNITS[power]}`;
}

function cells({ name, bytes, failures, pendingEvents, eventsPerSecond, deleting }: Space) {
  const link = h("a", { href: address("Overview", name) }, name);
  return row(
    group(link, " ", deleting && badge("being deleted", "warn")),
    failures > 0 ? h("a", { href: address("Failures", name) }, badge(count(failures), "bad")) : "0",
    count(Number(eventsPerSecond.toFixed(1))),
    count(pendingEvents),
    size(bytes),
  );
}

const draw = (spaces: Space[]) =>
  group(
    table(["Space", "Failures", "Events a second", "Pending", "Size"], spaces.map(cells), "No spaces."),
    spaces.length === MOST_SPACES &&
      note(`The first ${MOST_SPACES} are shown. Type a prefix to find others.`),
  );

export const spaces: View = (api) => {
  const prefix = h("input", {
    "aria-label": "Name prefix",
    placeholder: "Prefix, then Enter",
    spellcheck: "false",
  });
  let chosen = "";
  const choose = () => {
    chosen = prefix.value.trim();
    panel.refresh();
  };
  const panel = new Panel("Spaces", form(choose, prefix));
  const follow = async () => {
    const query = new URLSearchParams({ order: "attention", prefix: chosen, limit: `${MOST_SPACES}` });
    // `api.get` would keep a rate such as 0.0 as it was written.
    const page: { spaces: Space[] } = JSON.parse(await api.send("GET", `/v1/spaces?${query}`));
    panel.showUnlessInUse(page.spaces, draw);
  };
  return [panel.repeat(api.signal, follow)];
};
