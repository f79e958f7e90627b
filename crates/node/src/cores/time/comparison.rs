//! A node's questions about the time, and what it concludes from the answers.
//!
//! Its bounds come from recent sightings alone. It forgets them all when it sees a clock jump, which may mean that its
//! monotonic clock stood still. Only machines with a store have a say, since the map keeps executors that have stopped.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewell_model::cluster::{Floor, MapChange, NodeInfo, Sighting, TimeAnswer, TimeMessage};
use tidewell_model::time::{Bounds, Moment, Origin};
use tidewell_model::{Doubt, Millis, NodeId, Proven};
use tidewell_replica::Referees;

use super::clocks::{Proof, Sightings};
use super::holders::Holders;
use super::neighbours::{Neighbours, SILENT_AFTER, Store};
use super::note::Note;
use super::offsets::Offsets;
use super::rivals::Rivals;
use super::steps::Baseline;
use super::verdict::{Reading, Verdict, agree, backs};

/// How often a driver calls [`Comparison::advance`].
pub const TICK: Millis = 250;
const INTERVAL: Millis = 1_000;
/// Many clocks may jump at once.
const LEAST_INTERVAL: Millis = 100;
/// A slow answer proves little, and the next would be as slow. More questions would only keep a saturated machine so.
const LAGS_BETWEEN_QUESTIONS: Millis = 4;
/// By then a node that can be reached has answered. A sighting counts for that long, and longer where it is relayed.
pub const SILENCE: Millis = 3_000;
/// The longest that a node takes to pass a sighting on.
const RELAY: Millis = 2 * INTERVAL;
/// A sure verdict outlasts its proof by this much, so that a few late answers raise no doubt.
const GRACE: Millis = 2_000;
/// How long lanes wait for the others' clocks after this machine's has jumped. Most answer within a round trip.
const PATIENCE: Millis = 500;
/// Among up to this many machines only one clock may be wrong, so the two that check each log entry include a right one.
const MACHINES_THAT_A_COMMIT_COVERS: usize = 4;
/// With the leader they are half of ten machines. Asking half of a large cluster for each entry would swamp it.
const MOST_REFEREES: usize = 4;

pub struct Comparison {
    me: NodeInfo,
    neighbours: Neighbours,
    /// The stores on this node's machine.
    local_stores: BTreeSet<NodeId>,
    other_machines: usize,
    referees: Referees,
    holders: Holders,
    sightings: Sightings,
    rivals: Rivals,
    offsets: Offsets,
    /// No clock counts that may have been read before this.
    since: Millis,
    /// Until when more machines are waited for. `None` once that has passed.
    waits_until: Option<Millis>,
    asks_at: Millis,
    asked_at: Millis,
    verdict: Verdict,
    proved_at: Option<Millis>,
    lacks_answers: bool,
    /// The time that was last proved, carried forward. Only another proof moves it, so a minority never does.
    agreed: Option<Origin>,
    /// Until when another node is known to carry a later one, so that either may have missed a suspend.
    contested_until: Millis,
    /// A time that had come before this start.
    noted: Origin,
    jumped_at: Option<Millis>,
    outgoing: Vec<(NodeId, TimeMessage)>,
}

impl Comparison {
    pub fn new(me: NodeInfo, Reading { mono, own, .. }: Reading) -> Self {
        Self {
            local_stores: BTreeSet::from_iter(me.role.stores().then(|| me.id())),
            me,
            neighbours: Neighbours::default(),
            other_machines: 0,
            referees: Referees::default(),
            holders: Holders::default(),
            sightings: Sightings::default(),
            rivals: Rivals::default(),
            offsets: Offsets::default(),
            since: mono,
            waits_until: Some(mono + SILENCE),
            asks_at: 0,
            asked_at: 0,
            verdict: Verdict::unproven(own),
            proved_at: None,
            lacks_answers: false,
            agreed: None,
            contested_until: 0,
            noted: Origin::MIN,
            jumped_at: None,
            outgoing: Vec::new(),
        }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        (self.other_machines > 0).then_some(self.verdict)
    }

    pub fn referees(&self) -> Referees {
        Referees { are_too_few: self.verdict.hears_few, ..self.referees.clone() }
    }

    pub fn has_jumped(&self, reading: Reading) -> bool {
        self.verdict.has_jumped(reading.own)
    }

    /// Whether lanes should wait a moment after a jump, which spares events a refusal.
    pub fn is_settling(&self, now: Millis) -> bool {
        self.verdict().is_some_and(|it| it.proven != Proven::Both)
            && self.jumped_at.is_some_and(|at| now <= at + PATIENCE)
    }

    /// Only then is there any need for [`Self::on_contact`].
    pub fn lacks_answers(&self) -> bool {
        self.lacks_answers
    }

    /// `uptime` is what the machine's monotonic clock shows.
    pub fn note(&self, reading: Reading, uptime: Millis) -> Option<Note> {
        self.floor(reading.mono).map(|floor| Note::new(floor, reading, uptime))
    }

    pub fn recall(&mut self, note: Note, reading: Reading, uptime: Millis) {
        let floor = note.floor_at(reading, uptime);
        self.noted = floor.time as Origin - reading.mono as Origin;
        self.adopt(floor, reading.mono);
    }

    fn floor(&self, now: Millis) -> Option<Floor> {
        let verdict = self.verdict().filter(|it| it.proven != Proven::Neither)?;
        let has_gap = !(verdict.is_unanimous || verdict.is_sure());
        let origin = self.agreed.filter(|_| has_gap).unwrap_or(verdict.bounds.earliest);
        Some(Floor { time: now.saturating_add_signed(origin), has_gap })
    }

    /// A time that has come stays so, whoever has proved it.
    fn adopt(&mut self, Floor { time, has_gap }: Floor, now: Millis) {
        let (verdict, origin) = (&mut self.verdict, time as i64 - now as i64);
        if verdict.proven == Proven::Neither && !has_gap && agree(origin, verdict.own) {
            (verdict.proven, verdict.bounds) = (Proven::Earliest, verdict.bounds.join(Bounds::at(origin)));
            self.agreed.get_or_insert(verdict.own);
        }
    }

    /// The stores that were ever named as lost.
    pub fn set_fenced(&mut self, stores: impl Iterator<Item = NodeId>) {
        self.holders.fenced = stores.collect();
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.holders.on_map(change);
        if change.nodes.is_empty() && change.retired.is_empty() {
            return;
        }
        let stores = &mut self.neighbours.stores;
        for info in &change.nodes {
            self.local_stores.remove(&info.id());
            let known = stores.remove(&info.id()).filter(|store| store.machine == info.machine);
            if info.role.stores() && info.machine == self.me.machine {
                self.local_stores.insert(info.id());
            } else if info.role.stores() {
                stores.insert(info.id(), known.unwrap_or_else(|| Store::on(info.machine.clone())));
            }
        }
        for node in &change.retired {
            stores.remove(node);
            self.local_stores.remove(node);
        }
        self.sightings.retain(|it| stores.contains_key(&it.store));
        let machines = BTreeSet::from_iter(stores.values().map(|store| &store.machine)).len();
        self.referees.machines =
            Arc::new(stores.iter().map(|(&node, it)| (node, it.machine.clone())).collect());
        self.referees.needed = (machines / 2).min(MOST_REFEREES);
        if std::mem::replace(&mut self.other_machines, machines) > 0 && machines == 0 {
            (self.verdict, self.agreed) = (Verdict::unproven(self.verdict.own), None);
        }
    }

    /// Returns a question for a node that has just been heard, if its clock is missed. One that goes ahead of all
    /// replies to that node is answered before its vote can be had.
    pub fn on_contact(&mut self, reading: Reading, from: NodeId) -> Option<TimeMessage> {
        let (now, half_life) = (reading.mono, self.life_of_sightings() / 2);
        let store = self.neighbours.stores.get_mut(&from)?;
        store.has_called = true;
        let is_known = |it: Sighting| it.clock.is_tight() && now <= it.after + half_life;
        let pause = (LAGS_BETWEEN_QUESTIONS * store.lag()).clamp(LEAST_INTERVAL, SILENCE);
        if self.sightings.of(&store.machine).is_some_and(is_known)
            || store.asked_at.is_some_and(|at| now < at + pause)
        {
            return None;
        }
        store.note_question(now);
        Some(TimeMessage::Question { asked: Moment { line: reading.line, ms: now }, is_return: true })
    }

    pub fn receive(&mut self, reading: Reading, from: NodeId, message: TimeMessage) {
        self.catch_up(reading);
        let Reading { line, mono, own } = reading;
        match message {
            TimeMessage::Question { asked, is_return } => {
                let answer = TimeAnswer {
                    asked,
                    given: Moment { line, ms: mono },
                    sightings: self.with_own(reading),
                    agreed: self.agreed.map(|origin| mono.saturating_add_signed(origin)),
                    floor: self.floor(mono),
                };
                self.outgoing.push((from, TimeMessage::Answer(answer.into())));
                let question = (!is_return).then(|| self.on_contact(reading, from)).flatten();
                self.outgoing.extend(question.map(|question| (from, question)));
            }
            TimeMessage::Answer(answer) if answer.asked.line == line && answer.asked.ms >= self.since => {
                self.hear(reading, from, &answer)
            }
            TimeMessage::Answer(_) => {}
            TimeMessage::Jump => self.start_over(mono, own),
        }
    }

    fn hear(&mut self, Reading { mono, own, .. }: Reading, from: NodeId, answer: &TimeAnswer) {
        let Some(store) = self.neighbours.stores.get_mut(&from) else { return };
        let Some(sightings) = store.take_answer((answer.asked.ms, answer.given), mono, &answer.sightings)
        else {
            return;
        };
        if let Some(&Sighting { clock, after, .. }) = sightings.iter().find(|it| it.store == from) {
            let (time, steps) = (self.verdict.likeliest, &mut self.verdict.steps);
            let ours = answer.asked.ms.saturating_add_signed(time);
            let new = Baseline {
                clock,
                after,
                given: answer.given,
                trail: answer.agreed.map_or(0, |it| ours.saturating_sub(it)),
            };
            store.baseline = Some(store.baseline.map_or(new, |last| steps.on_reading(last, new, time, mono)));
            if store.clock.replace(clock).is_some_and(|last| !last.may_agree_with(clock)) {
                return self.start_over(mono, clock.nearest_to(own));
            }
        }
        for sighting in sightings.into_iter().filter(|it| it.after >= self.since) {
            if let Some(store) = self.neighbours.stores.get(&sighting.store)
                && self.sightings.add(&store.machine, sighting)
                && self.neighbours.relays() > 0
            {
                self.waits_until = self.waits_until.map(|until| until.max(mono + RELAY));
            }
        }
        // The answer was given at some moment since the question.
        let origin_of =
            |time| own.clamp(time as i64 - mono as i64, time as i64 - answer.asked.ms.min(mono) as i64);
        if let Some(theirs) = answer.agreed {
            let ours = *self.agreed.get_or_insert(origin_of(theirs).max(self.noted));
            if theirs > mono.saturating_add_signed(ours) + Doubt::TOLERANCE {
                self.contested_until = mono + self.life_of_sightings() + SILENCE;
            }
        }
        if answer.floor.is_none_or(|it| it.has_gap) && self.offsets.forget(from) {
            // What rested on it gets no grace.
            self.proved_at = self.proved_at.map(|at| at.saturating_sub(GRACE));
        }
        answer.floor.into_iter().for_each(|floor| self.adopt(floor, mono));
    }

    fn start_over(&mut self, now: Millis, heard: Origin) {
        self.verdict = self.verdict.outdated(Bounds::at(heard));
        self.verdict.is_unanimous &= agree(heard, self.verdict.own);
        (self.sightings, self.since, self.waits_until) = (Sightings::default(), now, Some(now + SILENCE));
        self.asks_at = self.asks_at.min(self.asked_at + LEAST_INTERVAL);
        self.neighbours.stores.values_mut().for_each(|store| store.clock = None);
    }

    /// Notices a jump of the machine's clock, or that the process has stood still.
    fn catch_up(&mut self, reading: Reading) {
        let (now, has_jumped) = (reading.mono, self.has_jumped(reading));
        if has_jumped && self.me.role.stores() {
            let mut told = self.choose(now);
            told.extend(self.neighbours.stores.iter().filter(|(_, it)| it.has_called).map(|(&node, _)| node));
            self.outgoing.extend(told.into_iter().map(|node| (node, TimeMessage::Jump)));
        }
        self.jumped_at = if has_jumped { Some(now) } else { self.jumped_at };
        self.verdict = self.verdict.at(reading);
        if has_jumped || now > self.verdict.lapses_at || self.other_machines == 0 {
            self.start_over(now, self.verdict.likeliest);
        }
        self.verdict.lapses_at = now + SILENCE;
    }

    /// Renews the verdict, and returns what is to be sent. It follows every other call that changes anything.
    pub fn advance(&mut self, reading: Reading) -> Vec<(NodeId, TimeMessage)> {
        self.catch_up(reading);
        let (now, life) = (reading.mono, self.life_of_sightings());
        self.sightings.retain(|it| now <= it.after + life);
        if self.other_machines > 0 {
            self.judge(reading);
            self.verdict.steps = self.verdict.steps_at(now);
            let (clocks, wrong) = (self.with_own(reading), (self.machines() - 1) / 2);
            if self.verdict.is_known() {
                self.verdict.steps.check(&clocks, wrong);
            }
            self.note_outvoted_clocks(reading);
            if now >= self.asks_at || self.may_be_running_ahead() && now >= self.asked_at + TICK {
                self.ask(Moment { line: reading.line, ms: now });
            }
        }
        std::mem::take(&mut self.outgoing)
    }

    /// Its clock still counts as right, but leaves little slack for what a fast pace gains between two questions.
    fn may_be_running_ahead(&self) -> bool {
        let lead = Millis::try_from(self.verdict.own - self.verdict.bounds.latest).unwrap_or(0);
        self.verdict.is_sure() && (Doubt::SLACK / 2..=Doubt::TOLERANCE).contains(&lead)
    }

    fn life_of_sightings(&self) -> Millis {
        SILENCE + self.neighbours.relays() * RELAY
    }

    fn choose(&self, now: Millis) -> BTreeSet<NodeId> {
        let hears_nobody = self.sightings.all().next().is_none() && now >= self.since + SILENT_AFTER;
        self.neighbours.choose(self.me.id(), now, hears_nobody, || self.holders.all().unwrap_or_default())
    }

    fn ask(&mut self, asked: Moment) {
        // Each relay takes another question, and all nodes may be starting over at once.
        let hurries = self.lacks_answers && self.neighbours.relays() > 0 && asked.ms < self.since + INTERVAL;
        (self.asked_at, self.asks_at) =
            (asked.ms, asked.ms + if hurries { LEAST_INTERVAL } else { INTERVAL });
        let chosen = self.choose(asked.ms);
        let answers = |node: &NodeId| !self.neighbours.stores[node].is_silent(asked.ms);
        self.referees.at_hand = chosen.iter().copied().filter(answers).collect();
        let heard = self.sightings.all().count();
        let may_be_gone = self.waits_until.is_none() && heard < self.other_machines;
        let silent = may_be_gone.then(|| self.silent_holders()).flatten();
        self.referees.needed = (silent.map_or(self.other_machines, |it| heard + it) / 2).min(MOST_REFEREES);
        for node in chosen {
            self.neighbours.stores.entry(node).and_modify(|store| store.note_question(asked.ms));
            self.outgoing.push((node, TimeMessage::Question { asked, is_return: false }));
        }
    }

    /// The sightings, and this machine's clock if it has a say.
    fn with_own(&self, Reading { mono, own, .. }: Reading) -> Vec<Sighting> {
        let own = Sighting { store: self.me.id(), after: mono, clock: Bounds::at(own) };
        self.sightings.all().chain((!self.local_stores.is_empty()).then_some(own)).collect()
    }

    /// Those with a say.
    fn machines(&self) -> usize {
        self.other_machines + usize::from(!self.local_stores.is_empty())
    }

    fn prove(&self, clocks: &[Sighting]) -> Option<Proof> {
        let wrong = (self.machines() - 1) / 2;
        // Half of the clocks are enough, but the other half is waited for, in case that it differs.
        let proof = if self.waits_until.is_none() {
            let (by_half, is_tight) = (Proof::among(clocks, wrong), |it: &Proof| it.bounds.is_tight());
            by_half.filter(is_tight).or_else(|| self.proof_without_the_gone(clocks)).or(by_half)
        } else {
            Proof::among(clocks, self.machines() / 2)
        }?;
        Some(self.agreed.map_or(proof, |agreed| proof.unless_refuted(clocks, wrong, agreed)))
    }

    fn judge(&mut self, reading: Reading) {
        let Reading { mono, own, .. } = reading;
        self.waits_until = self.waits_until.filter(|&until| mono < until);
        let (shown, is_late) = (self.with_own(reading), self.waits_until.is_none());
        let machines = self.machines();
        let is_narrow = |proof: &Proof| proof.bounds.width() <= Doubt::LEEWAY;
        let as_shown = self.prove(&shown);
        let with_offsets = as_shown.filter(is_narrow).is_none().then(|| self.offsets.take_from(&shown));
        let corrected = with_offsets.flatten().and_then(|it| Some((self.prove(&it).filter(is_narrow)?, it)));
        let (proof, clocks) = corrected.as_ref().map_or((as_shown, &shown), |(proof, it)| (Some(*proof), it));
        let by_half = || Proof::among(clocks, (machines - 1) / 2);
        self.lacks_answers = !proof.is_some_and(|it| it.bounds.is_tight());
        let is_unopposed = |origin| shown.iter().all(|it| it.clock.may_agree_with(Bounds::at(origin)));
        if self.lacks_answers && self.verdict.is_sure() && self.proved_at.is_some_and(|at| mono <= at + GRACE)
        {
            return;
        }
        let (verdict, guess) = (&mut self.verdict, self.agreed.unwrap_or(own));
        let is_still_backed = verdict.is_backed && clocks.iter().all(|it| backs(it.clock, verdict.likeliest));
        let hears_another = self.sightings.all().next().is_some();
        verdict.is_unwitnessed &= proof.is_none() && !hears_another;
        if let Some(Proof { bounds, .. }) = proof {
            let is_right = bounds.is_tight() && backs(bounds, own);
            let likeliest = bounds.nearest_to(if is_right { own } else { guess });
            self.agreed = if bounds.is_tight() { Some(likeliest) } else { self.agreed };
            if bounds.is_tight() {
                verdict.setback.on_known(likeliest, mono);
                self.rivals.on_known(likeliest, mono);
            }
            if as_shown.is_some_and(|it| is_narrow(&it)) {
                self.offsets = Offsets::of(&shown, likeliest);
            }
            self.proved_at = Some(mono);
            *verdict = Verdict { likeliest, bounds, proven: Proven::Both, ..*verdict };
        } else {
            // A slow answer is no sign of another time.
            let nearest = clocks.iter().map(|it| Bounds::at(it.clock.nearest_to(own)));
            let heard = nearest.fold(Bounds::at(own), Bounds::join);
            let nearest = if is_late && hears_another { heard.nearest_to(guess) } else { guess };
            // A proved time has come. It may be later by now, if the monotonic clock has stood still.
            let likeliest =
                self.agreed.filter(|&it| nearest <= it + Doubt::LEEWAY as Origin).unwrap_or(nearest);
            // Meanwhile the guess is no time that half of the clocks rule out.
            let half = by_half().filter(|_| hears_another);
            let likeliest = half.map_or(likeliest, |it| it.bounds.nearest_to(likeliest));
            *verdict = Verdict { likeliest, ..verdict.outdated(heard) };
            // Before the others could answer, one clock that stepped back would be all that is left.
            if is_late {
                verdict.bounds.latest = heard.latest.max(likeliest);
            }
        }
        // Silence does not clear a clock that has been contradicted.
        verdict.is_unanimous =
            (verdict.is_unanimous || proof.is_some()) && agree(verdict.likeliest, own) && is_unopposed(own);
        // A floor that it has not proved itself counts only while all clocks show that time.
        if self.proved_at.is_none() && !verdict.is_unanimous {
            verdict.proven = Proven::Neither;
        }
        // Slow answers back any time that they do not contradict, so an overload refuses no event. Witnesses see to the rest.
        let backers = clocks.iter().filter(|it| backs(it.clock, verdict.likeliest)).count();
        // A few machines may keep a time that was proved, but only most can bring a new one.
        let was_proved = self.agreed.is_some_and(|it| backs(Bounds::at(it), verdict.likeliest));
        verdict.is_guess = self.agreed.is_none() || mono < self.contested_until;
        let too_few = if was_proved { (machines / 2).min(MOST_REFEREES) } else { machines / 2 };
        verdict.is_backed = proof.is_some_and(|it| is_narrow(&it))
            || backers > too_few.max(clocks.len() / 2)
            || is_still_backed && backers == clocks.len();
        let is_outvoted = |clock: Bounds| {
            proof.is_some_and(|it| clock.latest < it.bounds.earliest || clock.earliest > it.bounds.latest)
        };
        let likeliest = verdict.likeliest;
        let rivals = clocks.iter().filter(|it| backs(it.clock, likeliest) && !is_outvoted(it.clock));
        let span = rivals
            .fold(Bounds::at(likeliest), |span, it| span.join(Bounds::at(it.clock.nearest_to(likeliest))));
        (verdict.lead, verdict.trail) = (likeliest.abs_diff(span.earliest), likeliest.abs_diff(span.latest));
        verdict.unchecked_from = proof.map_or(0, |proof| proof.after);
        verdict.is_large = machines > MACHINES_THAT_A_COMMIT_COVERS;
        verdict.hears_few = proof.is_none() && (is_late || verdict.hears_few);
    }

    fn note_outvoted_clocks(&mut self, Reading { mono, own, .. }: Reading) {
        for (machine, clock) in self.sightings.clocks().chain([(&self.me.machine, Bounds::at(own))]) {
            self.rivals.on_sighting(machine, clock, &self.verdict, mono);
        }
        self.verdict.rivals = self.rivals.span(mono);
    }

    /// How many other machines hold a copy, and are not heard. `None` while the map names no group.
    fn silent_holders(&self) -> Option<usize> {
        let holders = self.holders.all()?;
        let machines =
            holders.iter().filter_map(|node| self.neighbours.stores.get(node)).map(|it| &it.machine);
        Some(BTreeSet::from_iter(machines.filter(|&it| self.sightings.of(it).is_none())).len())
    }

    /// Silent machines that hold no copy have no say. If half of the rest were heard, one of those is right.
    fn proof_without_the_gone(&self, heard: &[Sighting]) -> Option<Proof> {
        let wrong = (heard.len() + self.silent_holders()?).checked_sub(1)? / 2;
        let proof = Proof::among(heard, wrong)?;
        Some(self.agreed.map_or(proof, |agreed| proof.unless_refuted(heard, wrong, agreed)))
    }
}
