//! The node's own metrics, read from what its threads last published whenever they are scraped.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use tidewell_net::Transport;

use crate::cores::store_work::StoreReadings;
use crate::crowding::busy_and_stolen_time;
use crate::membership::inbox::Membership;
use crate::sent::Sent;
use crate::spending::{ThreadMeter, tcp_segments, written_bytes};
use crate::store::inbox::StoreInbox;
use crate::switchboard::{Duty, Switchboard};
use crate::usage::process_cpu_time;

pub(crate) struct NodeMetrics(pub Arc<Switchboard>, pub Mutex<ThreadMeter>);

impl fmt::Debug for NodeMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("NodeMetrics")
    }
}

/// A name, its help and its value.
type Row = (&'static str, &'static str, u64);

impl Collector for NodeMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (parts, out) = (self.0.parts(), &mut encoder);
        network(out, &parts.transport)?;
        messages(out, &self.0.sent)?;
        threads(out, &mut self.1.lock())?;
        machine(out)?;
        let period = parts.transport.period().as_micros() as u64;
        write_rows(out, "tick", &[], &[("period_microseconds", "The least time between two ticks", period)])?;
        let Duty { role, store: inbox, lanes, .. } = &parts.duty;
        inbox.iter().try_for_each(|inbox| store(out, &inbox.readings()))?;
        inbox.iter().try_for_each(|inbox| disk(out, inbox))?;
        inbox.iter().try_for_each(|inbox| copy_lags(out, &inbox.readings(), &parts.membership))?;
        inbox.iter().try_for_each(|inbox| orders(out, &inbox.readings()))?;
        inbox.iter().try_for_each(|inbox| scrub(out, inbox))?;
        if role.executes() { executor(out, &lanes.stats()) } else { Ok(()) }
    }
}

fn network(out: &mut DescriptorEncoder, transport: &Transport) -> fmt::Result {
    let net = transport.counters();
    let counters = [
        ("messages_sent", "Messages sent to other nodes", net.messages_sent.get()),
        ("messages_dropped", "Messages dropped at a full queue or a broken link", net.messages_dropped.get()),
        ("writes", "Writes to other nodes' sockets", net.writes.get()),
        ("sent_bytes", "Bytes sent to other nodes", net.bytes_sent.get()),
        ("received_bytes", "Bytes received from other nodes", net.bytes_received.get()),
        ("connections_made", "Connections made with other nodes", net.connections_made.get()),
        ("link_failures", "Connections that broke or could not be made", net.link_failures.get()),
        ("connections_refused", "Incoming connections turned away", net.connections_refused.get()),
    ];
    let gauges = [
        ("connections", "Open connections to other nodes", net.open_connections.get()),
        ("cut_links", "Nodes that are reached only through a third", transport.cut_links().len() as u64),
        ("queued_bytes", "Bytes waiting to be sent", net.queued_bytes.get()),
    ];
    write_rows(out, "net", &counters, &gauges)
}

fn messages(out: &mut DescriptorEncoder, sent: &Sent) -> fmt::Result {
    let columns = [
        ("net_encoded_messages", "Messages for other nodes"),
        ("net_encoded_bytes", "The bytes of messages for other nodes"),
    ];
    write_by_kind(out, columns, &Vec::from_iter(sent.totals()))
}

fn threads(out: &mut DescriptorEncoder, meter: &mut ThreadMeter) -> fmt::Result {
    let columns = [
        ("thread_cpu_microseconds", "Time that threads have run"),
        ("thread_core_wait_microseconds", "Time that threads have waited for a core"),
        ("thread_switches", "Times that threads have got a core"),
    ];
    let kinds = meter.read(std::process::id()).iter();
    let rows =
        kinds.map(|(kind, it)| (&**kind, [it.running_nanos / 1_000, it.waiting_nanos / 1_000, it.switches]));
    write_by_kind(out, columns, &Vec::from_iter(rows))
}

fn machine(out: &mut DescriptorEncoder) -> fmt::Result {
    let of_process = [
        ("cpu_microseconds", "This node's CPU time", process_cpu_time().as_micros() as u64),
        ("written_bytes", "Bytes that this node has written to disks", written_bytes(std::process::id())),
    ];
    write_rows(out, "process", &of_process, &[])?;
    let [busy, stolen] = busy_and_stolen_time().map(|time| time.as_millis() as u64);
    let of_machine = [
        ("busy_milliseconds", "Time in which this node's cores were not idle, whoever used them", busy),
        ("stolen_milliseconds", "The part of that which a virtual machine's host has taken", stolen),
        ("tcp_segments", "TCP segments that the machine or container has sent and received", tcp_segments()),
    ];
    write_rows(out, "machine", &of_machine, &[])
}

fn store(out: &mut DescriptorEncoder, readings: &StoreReadings) -> fmt::Result {
    if let Some(age) = readings.backup_age {
        write_rows(
            out,
            "backup",
            &[],
            &[("age_seconds", "Since the state that was last backed up", age / 1000)],
        )?;
    }
    let round_trip = readings.round_trip.as_micros() as u64;
    write_rows(
        out,
        "tick",
        &[],
        &[("round_trip_microseconds", "What a commit usually takes beyond its syncs", round_trip)],
    )?;
    let sum = |of: fn(&tidewell_store::Stats) -> u64| readings.shards.iter().map(of).sum();
    let timer_wait = readings.shards.iter().map(|shard| shard.timer_wait).max().unwrap_or(0);
    let gauges = [
        ("sync_wait_milliseconds", "How long the log has waited for a sync to end", readings.sync_wait),
        ("timer_wait_milliseconds", "How long a space with due timers has waited for its turn", timer_wait),
        ("copies", "Copies of shards on this node", readings.activity.copies),
        ("recovering_copies", "Copies that have yet to catch up after a start", readings.recovering),
        ("leaderless_copies", "Copies that know no leader", readings.leaderless),
        ("damaged_copies", "Copies in which a read has failed", readings.damaged),
        ("stored_bytes", "Estimated size of this node's copies", readings.stored_bytes),
        (
            "change_log_bytes",
            "What the shards that it leads keep for change feeds",
            readings.change_log_bytes,
        ),
        ("led_shards", "Shards that this node leads", readings.shards.len() as u64),
        ("delay_milliseconds", "How long work waits in this node's queues", readings.delay),
        (
            "wary",
            "1 while it wants no further shard to lead, because its queues wait or its disk is slow",
            readings.is_wary.into(),
        ),
        ("spaces", "Spaces in the led shards", sum(|shard| shard.spaces)),
        ("leases", "Spaces in the led shards that have an executor", sum(|shard| shard.leases)),
        ("pending_events", "Accepted events without an outcome", sum(|shard| shard.pending_events)),
        ("pending_effects", "Outbox rows not yet known as delivered", sum(|shard| shard.pending_effects)),
        ("stuck_spaces", "Spaces whose work is not moving", sum(|shard| shard.stuck_spaces)),
        (
            "spaces_to_reencrypt",
            "Spaces whose secrets are not known to be encrypted under the cluster's present secret",
            sum(|shard| shard.spaces_to_reencrypt),
        ),
        (
            "strained_spaces",
            "Spaces that get more events than they finish",
            sum(|shard| shard.strained_spaces),
        ),
        ("cache_bytes", "Rows that leaders keep in memory", sum(|shard| shard.cache_bytes)),
    ];
    write_rows(out, "store", &readings.counters.named(), &gauges)
}

fn disk(out: &mut DescriptorEncoder, inbox: &StoreInbox) -> fmt::Result {
    let (name, help) = ("tidewell_store_sync_duration_seconds", "Time to write to the log and sync it");
    inbox.syncs.encode(out.encode_descriptor(name, help, None, MetricType::Histogram)?)?;
    let Some(compaction) = &inbox.compaction else { return Ok(()) };
    let stalled = inbox.time_stalled.lock().as_millis() as u64;
    let counters =
        [("stall_milliseconds", "Time for which new work waited for the disk to catch up", stalled)];
    let gauges = [
        ("debt_bytes", "New files that have yet to be compacted, in bytes", compaction.debt_bytes()),
        ("claimed_bytes", "Free disk that compactions may yet need", compaction.claimed_bytes()),
        ("waiting_files", "New files that have yet to be compacted", compaction.waiting_files()),
    ];
    write_rows(out, "compaction", &counters, &gauges)
}

fn copy_lags(out: &mut DescriptorEncoder, readings: &StoreReadings, membership: &Membership) -> fmt::Result {
    let help = "How long a peer's slowest copy has not kept up with this leader";
    let mut family =
        out.encode_descriptor("tidewell_store_copy_lag_milliseconds", help, None, MetricType::Gauge)?;
    for (&node, &lag) in &readings.copy_lags {
        let Some(name) = membership.name_of(node) else { continue };
        ConstGauge::new(lag as i64).encode(family.encode_family(&[("peer", name.as_str())])?)?;
    }
    Ok(())
}

fn orders(out: &mut DescriptorEncoder, readings: &StoreReadings) -> fmt::Result {
    let help = "Handovers, moves and splits that this node has ordered as the control group's leader";
    let mut family = out.encode_descriptor("tidewell_control_orders", help, None, MetricType::Counter)?;
    for ((kind, reason), &count) in &readings.orders {
        let labels = [("kind", format!("{kind:?}")), ("reason", format!("{reason:?}"))];
        ConstCounter::new(count)
            .encode(family.encode_family(&labels.map(|(name, it)| (name, it.to_lowercase())))?)?;
    }
    Ok(())
}

fn scrub(out: &mut DescriptorEncoder, inbox: &StoreInbox) -> fmt::Result {
    let counts = &inbox.scrub;
    let counters = [
        ("passes", "Times that the store has read all its data", counts.passes.load(Relaxed)),
        ("read_bytes", "Bytes read to find damage", counts.bytes.load(Relaxed)),
        ("findings", "Damaged copies and files of the log that were found", counts.findings.load(Relaxed)),
    ];
    write_rows(out, "scrub", &counters, &[])?;
    // Unlike a counter, it outlasts the restart that ends a repair.
    let folders = inbox.folder.iter().flat_map(|folder| folder.count_set_aside()).sum::<usize>() as u64;
    write_rows(
        out,
        "store",
        &[],
        &[("corrupt_folders", "Earlier data that was set aside as corrupt", folders)],
    )
}

fn executor(out: &mut DescriptorEncoder, threads: &[tidewell_executor::Stats]) -> fmt::Result {
    let sum = |of: fn(&tidewell_executor::Stats) -> u64| threads.iter().map(of).sum();
    let counters = [
        ("spaces_opened", "Spaces opened with an empty cache", sum(|it| it.spaces_opened)),
        ("runs", "Handlers run to their end", sum(|it| it.runs)),
        ("recomputes", "Derived values evaluated", sum(|it| it.recomputes)),
        ("withdrawn_runs", "Runs undone, to be run again", sum(|it| it.withdrawn_runs)),
        ("events_committed", "Events whose outcome has committed", sum(|it| it.events_committed)),
        ("waves_committed", "Waves committed", sum(|it| it.waves_committed)),
        ("conflicts", "Waves that the store refused", sum(|it| it.conflicts)),
        ("turns_taken", "Times that direct writers were made to wait", sum(|it| it.turns_taken)),
        ("loads", "Documents, ranges and pages loaded", sum(|it| it.loads)),
        (
            "unreadable_loads",
            "Loads of a space's own records that no copy could read",
            sum(|it| it.unreadable_loads),
        ),
    ];
    let longest_wait = threads.iter().map(|it| it.queue_wait).max().unwrap_or(0);
    let gauges = [
        ("spaces", "Leases held", sum(|it| it.spaces)),
        ("loads_in_flight", "Loads on their way from the store", sum(|it| it.loads_in_flight)),
        ("parked_events", "Programs whose next event waits for a load", sum(|it| it.parked_events)),
        ("cache_bytes", "Size of the cache", sum(|it| it.cache_bytes)),
        ("yielding_spaces", "Spaces whose backlog runs on spare capacity", sum(|it| it.yielding_spaces)),
        ("queue_wait_milliseconds", "How long runnable events wait for the busiest thread", longest_wait),
    ];
    write_rows(out, "executor", &counters, &gauges)
}

/// Each column is a counter with its help, and each row a kind with its values.
fn write_by_kind<const N: usize>(
    out: &mut DescriptorEncoder,
    columns: [(&str, &str); N],
    rows: &[(&str, [u64; N])],
) -> fmt::Result {
    for (column, (name, help)) in columns.into_iter().enumerate() {
        let name = format!("tidewell_{name}");
        let mut family = out.encode_descriptor(&name, help, None, MetricType::Counter)?;
        for (kind, values) in rows {
            ConstCounter::new(values[column]).encode(family.encode_family(&[("kind", *kind)])?)?;
        }
    }
    Ok(())
}

fn write_rows(out: &mut DescriptorEncoder, part: &str, counters: &[Row], gauges: &[Row]) -> fmt::Result {
    let mut write = |(name, help, _): &Row, metric: &dyn EncodeMetric| {
        metric.encode(out.encode_descriptor(
            &format!("tidewell_{part}_{name}"),
            help,
            None,
            metric.metric_type(),
        )?)
    };
    counters.iter().try_for_each(|row| write(row, &ConstCounter::new(row.2)))?;
    gauges.iter().try_for_each(|row| write(row, &ConstGauge::new(row.2 as i64)))
}
