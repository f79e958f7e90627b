// The cluster's spaces: those with the most failures first and then the busiest, or all by name.
import { address } from "./address.js";
import { badge, choice, count, group, h, note, row, size, table } from "./dom.js";
import { Pager, searchBox } from "./pager.js";
import { Panel, type View } from "./view.js";

type Space = Record<"bytes" | "failures" | "failedQueries" | "pendingEvents" | "eventsPerSecond", number> & {
  name: string;
  deleting: boolean;
};
type Page = { spaces: Space[]; next: string | null };

const MOST_SPACES = 100;
const HEADINGS = ["Space", "Failures", "Failed queries", "Events a second", "Pending", "Size"];

function cells({ name, bytes, failures, failedQueries, pendingEvents, eventsPerSecond, deleting }: Space) {
  const link = h("a", { href: address("Overview", name) }, name);
  const trouble = (number: number, view: string) =>
    number > 0 ? h("a", { href: address(view, name) }, badge(count(number), "bad")) : "0";
  return row(
    group(link, " ", deleting && badge("being deleted", "warn")),
    trouble(failures, "Failures"),
    trouble(failedQueries, "Usage"),
    count(Number(eventsPerSecond.toFixed(1))),
    count(pendingEvents),
    size(bytes),
  );
}

export const spaces: View = (api) => {
  let prefix = new URLSearchParams(location.hash.slice(1)).get("prefix") ?? "";
  const pager = new Pager<string>(() => panel.restart());
  const order = choice("Order", ["Failing and busy first", "By name"], () => pager.restart());
  const choose = (text: string) => {
    prefix = text;
    pager.restart();
  };
  const box = searchBox("Name prefix", "Prefix", choose, prefix);
  const panel: Panel = new Panel("Spaces", order, box);
  const draw = ({ spaces, next }: Page) =>
    group(
      table(HEADINGS, spaces.map(cells), "No spaces."),
      order.selectedIndex === 0 &&
        spaces.length === MOST_SPACES &&
        note(`The first ${MOST_SPACES} are shown. For the others, type a prefix or order them by name.`),
      pager.draw(next ?? undefined),
    );
  const follow = async () => {
    const query = new URLSearchParams({
      order: order.selectedIndex === 0 ? "attention" : "name",
      prefix,
      after: pager.place ?? "",
      limit: `${MOST_SPACES}`,
    });
    // `api.get` would keep a rate such as 0.0 as it was written.
    panel.showUnlessInUse<Page>(JSON.parse(await api.send("GET", `/v1/spaces?${query}`)), draw);
  };
  return [panel.repeat(api.signal, follow)];
};
