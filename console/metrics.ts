// Rates and latencies, from the difference between two readings of /metrics.

/** Running totals. `buckets` counts the requests that took at most so many milliseconds. */
export type Sample = { at: number; requests: number; errors: number; buckets: Map<number, number> };
/** Latencies are in milliseconds, and absent if there was no request. */
export type Interval = { at: number; rate: number; errorRate: number; median?: number; slowest?: number };

/** Monitoring, this page's own included, would otherwise be all that a quiet node shows. */
const MONITORING = /route="(metrics|cluster|health|console)"/;

export function readSample(text: string, at: number): Sample {
  const sample: Sample = { at, requests: 0, errors: 0, buckets: new Map() };
  for (const [, name, labels = "", value] of text.matchAll(/^tidewell_http_(\w+)\{(.*)\} (\S+)$/gm)) {
    if (MONITORING.test(labels)) continue;
    if (name === "requests_total") {
      sample.requests += Number(value);
      if (/status="(429|5\d\d)"/.test(labels)) sample.errors += Number(value);
    } else if (name === "request_duration_seconds_bucket") {
      const bound = Number(/le="(.*?)"/.exec(labels)?.[1]?.replace("+Inf", "Infinity")) * 1000;
      sample.buckets.set(bound, (sample.buckets.get(bound) ?? 0) + Number(value));
    }
  }
  return sample;
}

export function between(earlier: Sample, later: Sample): Interval {
  const seconds = (later.at - earlier.at) / 1000;
  // Totals that fall mean that the node has restarted.
  const base = later.requests < earlier.requests ? readSample("", 0) : earlier;
  const buckets = [...later.buckets]
    .map(([bound, total]) => ({ bound, total: total - (base.buckets.get(bound) ?? 0) }))
    .sort((a, b) => a.bound - b.bound);
  return {
    at: later.at,
    rate: (later.requests - base.requests) / seconds,
    errorRate: Math.max(0, later.errors - base.errors) / seconds,
    median: quantile(buckets, 0.5),
    slowest: quantile(buckets, 0.99),
  };
}

/** Takes the requests in a bucket to be spread evenly over it. */
function quantile(buckets: { bound: number; total: number }[], share: number): number | undefined {
  const rank = share * (buckets.at(-1)?.total ?? 0);
  if (rank <= 0) return undefined;
  let below = { bound: 0, total: 0 };
  for (const { bound, total } of buckets) {
    if (bound === Infinity) break;
    if (total >= rank)
      return below.bound + ((bound - below.bound) * (rank - below.total)) / (total - below.total);
    below = { bound, total };
  }
  return below.bound;
}
