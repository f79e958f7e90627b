// When the cluster was slow, on which nodes, and why.
import { address } from "./address.js";
import { badge, clock, count, duration, empty, group, h, muted, note, row, table } from "./dom.js";
import { linkTo } from "./events.js";

export type Trouble = Record<"from" | "to" | "worst", number> & {
  node: string | null;
  kind: string;
  event: string | null;
};
type Spell = { from: number; to: number; troubles: Trouble[] };

/** From the likeliest root of the others to what only follows. */
const CAUSES: Record<string, (worst: number) => string> = {
  start: () => "It started, and knows nothing of the time before.",
  pause: (ms) => `Its process stood still for ${duration(ms)}.`,
  disk: (ms) => `Its disk was slow: a sync took ${duration(ms)} or more.`,
  compaction: (ms) => `Writes waited for compaction, for ${duration(ms)} in 5 s.`,
  stolen: (share) => `Its host withheld ${share}% of its CPU time.`,
  cores: (share) => `It was short of cores: its threads waited for one ${share}% of the time.`,
  cut_link: (nodes) => `It reached ${count(nodes)} other nodes only through a third.`,
  leaderless: (copies) => `${count(copies)} of its copies of shards knew no leader.`,
  queue: (ms) => `Its threads were behind: work waited ${duration(ms)} for them.`,
  overload: (calls) => `It was overloaded, and refused up to ${count(calls)} calls in 5 s.`,
};
const EFFECTS: typeof CAUSES = {
  timers: (ms) => `Timers were ${duration(ms)} late.`,
  event: (ms) => `The slowest event took ${duration(ms)}:`,
  requests: (ms) => `The slowest 1% of its requests took ${duration(ms)} or more.`,
  errors: (requests) => `Up to ${count(requests)} requests in 5 s got 429 or a 5xx.`,
};
const KINDS = { ...CAUSES, ...EFFECTS };
const MOST_SPELLS = 10;
const MOST_ROWS = 12;

/** Troubles that overlap are one spell. The newest comes first. */
export function spellsOf(troubles: Trouble[]): Spell[] {
  const spells: Spell[] = [];
  for (const trouble of [...troubles].sort((one, other) => one.from - other.from)) {
    const last = spells.at(-1);
    if (last && trouble.from <= last.to) {
      last.to = Math.max(last.to, trouble.to);
      last.troubles.push(trouble);
    } else spells.push({ from: trouble.from, to: trouble.to, troubles: [trouble] });
  }
  const rank = ({ kind }: Trouble) => Object.keys(KINDS).indexOf(kind);
  for (const { troubles } of spells)
    troubles.sort((one, other) => rank(one) - rank(other) || other.worst - one.worst);
  return spells.reverse();
}

const period = ({ from, to }: Spell | Trouble) => `${clock(from)} to ${clock(to)}`;

function cells(trouble: Trouble) {
  const { node, kind, worst, event } = trouble;
  return row(
    node ? h("a", { href: address("Cluster", "", { node }) }, node) : muted("a former node"),
    kind in CAUSES ? badge("cause", "warn") : badge("effect"),
    group(KINDS[kind]?.(worst) ?? kind, " ", event !== null && linkTo(event)),
    muted(period(trouble)),
  );
}

function drawSpell(spell: Spell) {
  const rows = (troubles: Trouble[]) => table(["Node", "", "What", "When"], troubles.map(cells), "");
  const rest = spell.troubles.slice(MOST_ROWS);
  return h(
    "div",
    { class: "spell" },
    h("h3", {}, period(spell)),
    rows(spell.troubles.slice(0, MOST_ROWS)),
    rest.length > 0 && h("details", {}, h("summary", {}, `${count(rest.length)} more`), rows(rest)),
  );
}

export function drawTroubles({ troubles, silent }: { troubles: Trouble[]; silent: string[] }) {
  const spells = spellsOf(troubles);
  const older = spells.slice(MOST_SPELLS);
  return group(
    spells.length === 0 && empty("No node has noticed anything slow in the last 15 minutes."),
    ...spells.slice(0, MOST_SPELLS).map(drawSpell),
    older.length > 0 &&
      h("details", {}, h("summary", {}, `${count(older.length)} earlier`), ...older.map(drawSpell)),
    silent.length > 0 && note(`Nothing is known of ${silent.join(", ")}, from which no answer has come.`),
  );
}
