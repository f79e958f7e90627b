// Every order of events for one stamped entry, a leader (0), two followers, and one or two clocks that miss a suspend.
// `node journal/clocks-model.mjs` prints the table in clocks.md, with a shortest way to each fault.

/** Yields each step that can follow a state, as its name and the fields that it changes. */
function* steps(state, rule, sleepers) {
  const { slept, stale, leads, got, echoed, cleared, disk, covered, committed, mended } = state;
  const agrees = (copy) => !slept || sleepers.includes(copy);
  if (!slept) yield ["suspend", { slept: true }];
  if (!leads) {
    if (disk) yield ["a copy that has it is elected", { committed: true }];
    if (slept && !mended) yield ["the wrong machines restart with right clocks", { mended: true }];
    return;
  }
  if (stale === null) return yield ["stamp", { stale: slept }];
  const isAgreed = rule.clocks === 3 ? echoed === 0b110 : echoed !== 0;
  if (isAgreed || !rule.leaderWaits) yield ["0 syncs", { disk: disk | 1 }];
  for (const copy of [1, 2]) {
    const bit = 1 << copy;
    if (agrees(copy)) yield [`${copy} agrees`, { got: got | bit }];
    if (got & bit) yield [`${copy} echoes`, { echoed: echoed | bit }];
    if (isAgreed) yield [`${copy} is told`, { cleared: cleared | bit }];
    if (rule.clocks === 1 || cleared & bit || (rule.clocks === 2 && got & bit)) {
      yield [`${copy} syncs`, { disk: disk | bit }];
    }
  }
  if ([0b011, 0b101, 0b110, 0b111].includes(disk)) yield ["commit", { committed: true }];
  // Half of all clocks include a right one, so the comparison confirms a stamp or corrects it.
  if (rule.cover && committed && !covered) yield ["comparison is logged", { covered: true }];
  yield ["leader is lost", { leads: false }];
}

const isOrphaned = (state) => state.committed && state.stale && !state.covered && !state.leads;

const faults = {
  // Without a cover, the delay counts from the stamp. With one that is missing, it counts from the next leader's start.
  "early timer": (state, rule) => state.committed && state.stale && !rule.cover,
  // Unless a clock is seen to differ, a cancel has to go by the stamp, or each plain failover would leave cancels open.
  "misjudged cancel": (state, rule) => isOrphaned(state) && (!rule.suspects || state.mended),
  // A comparison that finds a suspend cannot tell on which side of the stamp it was.
  "cancel for an operator": (state, rule) =>
    rule.suspects && ((isOrphaned(state) && !state.mended) || (state.covered && state.stale)),
};

function explore(rule, sleepers) {
  const first = { slept: false, stale: null, leads: true, got: 0, echoed: 0, cleared: 0, disk: 0 };
  const ways = new Map([[JSON.stringify({ ...first, covered: false, committed: false, mended: false }), []]]);
  const found = new Map();
  for (const [key, way] of ways) {
    const state = JSON.parse(key);
    for (const [fault, shows] of Object.entries(faults)) {
      if (shows(state, rule) && !found.has(fault)) found.set(fault, way);
    }
    for (const [name, change] of steps(state, rule, sleepers)) {
      const next = JSON.stringify({ ...state, ...change });
      if (!ways.has(next)) ways.set(next, [...way, name]);
    }
  }
  const lines = [...found].map(([fault, way]) => `\n    ${fault}: ${way.join(", ")}`);
  return `${ways.size} states${lines.join("") || ", safe"}`;
}

const rules = {
  "cover alone": { clocks: 1, cover: true },
  "followers check, the leader syncs at once": { clocks: 2 },
  "two clocks": { clocks: 2, leaderWaits: true },
  "two clocks and cover": { clocks: 2, leaderWaits: true, cover: true },
  "two clocks, cover and suspicion": { clocks: 2, leaderWaits: true, cover: true, suspects: true },
  "three clocks and cover": { clocks: 3, leaderWaits: true, cover: true },
};
for (const [name, rule] of Object.entries(rules)) {
  console.log(name);
  for (const sleepers of [[0], [0, 1], [0, 1, 2]]) {
    console.log(`  ${sleepers.length} wrong: ${explore(rule, sleepers)}`);
  }
}
