//! What the machines used within a span of time.

use std::collections::BTreeSet;
use std::fmt::{self, Formatter};

use super::Logbooks;
use crate::bench::row;
use crate::fleet::UnixMs;
use crate::fleet::layout::machine_name;
use crate::fleet::logbook::{NodeUsage, Note, Traffic, Usage};

#[derive(Default)]
struct MachineUsage {
    index: usize,
    cores: u16,
    /// In cores: its nodes, and all that ran on it.
    nodes: f64,
    whole: f64,
    /// In cores, for each of its nodes.
    each: Vec<f64>,
    /// The most of one node.
    mib: u64,
    files: u64,
    links: u64,
    /// Of its nodes together, in a second.
    writes: f64,
    new_links: f64,
}

impl MachineUsage {
    /// From the samples that lie wholly within the span.
    fn within(index: usize, notes: &[(UnixMs, Note)], (from, to): (UnixMs, UnixMs)) -> Option<Self> {
        let mut sum = Self { index, cores: 1, ..Self::default() };
        let mut covered = 0.0;
        for (time, note) in notes.iter().filter(|(time, _)| *time <= to) {
            match note {
                Note::Started { cores } => sum.cores = *cores,
                Note::Used(Usage(ms, busy, nodes)) if *time >= from + ms => {
                    covered += *ms as f64;
                    sum.whole += *busy as f64;
                    sum.each.resize(nodes.len(), 0.0);
                    for (each, NodeUsage(cpu, mib, files, traffic)) in sum.each.iter_mut().zip(nodes) {
                        let &Traffic(writes, made, open) = traffic;
                        sum.writes += writes as f64;
                        sum.new_links += made as f64;
                        sum.links = sum.links.max(open);
                        *each += *cpu as f64;
                        (sum.mib, sum.files) = (sum.mib.max(*mib), sum.files.max(*files));
                    }
                }
                _ => {}
            }
        }
        sum.each.iter_mut().chain([&mut sum.whole]).for_each(|cpu| *cpu /= covered);
        [&mut sum.writes, &mut sum.new_links].into_iter().for_each(|count| *count *= 1e3 / covered);
        (covered > 0.0).then(|| Self { nodes: sum.each.iter().sum(), ..sum })
    }
}

/// Of the machines that left samples, which are at least one.
pub struct FleetUsage(Vec<MachineUsage>);

impl FleetUsage {
    pub fn within(logbooks: &Logbooks, span: (UnixMs, UnixMs)) -> Option<Self> {
        let machines = logbooks.iter().filter_map(|(index, notes)| MachineUsage::within(*index, notes, span));
        Some(Self(machines.collect())).filter(|usage| !usage.0.is_empty())
    }

    fn mean(&self, of: impl Fn(&MachineUsage) -> f64) -> f64 {
        self.0.iter().map(of).sum::<f64>() / self.0.len() as f64
    }

    /// The highest value, and its machine's name.
    fn most(&self, of: impl Fn(&MachineUsage) -> f64) -> (f64, String) {
        let machine = self.0.iter().max_by(|a, b| of(a).total_cmp(&of(b))).expect("there is a machine");
        (of(machine), machine_name(machine.index))
    }

    fn spread(&self, of: fn(&MachineUsage) -> f64) -> String {
        let (mean, (most, name)) = (self.mean(of), self.most(of));
        format!("mean {mean:.3} cores, busiest {most:.3} ({name}), {:.2} times the mean", most / mean)
    }

    /// Of the machines with these names.
    pub fn write_control(&self, f: &mut Formatter<'_>, names: &BTreeSet<String>) -> fmt::Result {
        let members = self.0.iter().filter(|it| names.contains(&machine_name(it.index)));
        let Some(most) = members.map(|it| it.whole).reduce(f64::max) else { return Ok(()) };
        row(
            f,
            "control group",
            format_args!("busiest {most:.3} cores, {:.2} times the mean", most / self.mean(|it| it.whole)),
        )
    }

    /// Machines without samples are taken to be like the others.
    pub fn write(&self, f: &mut Formatter<'_>, machines: usize, throughput: f64) -> fmt::Result {
        let per = |of: fn(&MachineUsage) -> f64| throughput / (self.mean(of) * machines as f64);
        let (owned, nodes, whole) = (per(|it| it.cores.into()), per(|it| it.nodes), per(|it| it.whole));
        row(f, "per core", format_args!("{owned:.0} events/s"))?;
        row(f, "per used core", format_args!("{nodes:.0} by the nodes, {whole:.0} by the whole machines"))?;
        row(f, "CPU of nodes", self.spread(|it| it.nodes))?;
        row(f, "CPU of machines", self.spread(|it| it.whole))?;
        let each = |slot| format!("{:.3}", self.mean(|it| it.each.get(slot).copied().unwrap_or(0.0)));
        let each: Vec<_> = (0..self.0[0].each.len()).map(each).collect();
        row(f, "CPU of each node", format_args!("mean {} cores, stores first", each.join(", ")))?;
        let (writes, (most, name)) = (self.mean(|it| it.writes), self.most(|it| it.writes));
        let each = per(|it| it.writes).recip();
        let each = if throughput > 0.0 { format!("{each:.1} for an event; ") } else { String::new() };
        row(f, "socket writes", format_args!("{each}mean {writes:.0} a second, most {most:.0} ({name})"))?;
        let (links, (most, name)) = (self.mean(|it| it.links as f64), self.most(|it| it.links as f64));
        let new = self.mean(|it| it.new_links);
        row(
            f,
            "links of a node",
            format_args!("mean {links:.0}, most {most} ({name}); {new:.1} new a second"),
        )?;
        let ((mib, largest), (files, widest)) =
            (self.most(|it| it.mib as f64), self.most(|it| it.files as f64));
        row(f, "largest node", format_args!("{mib} MiB (on {largest}), {files} open files (on {widest})"))
    }
}
