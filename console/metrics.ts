// Rates and latencies, from the counts that the nodes have added up.

type Step = Record<"requests" | "errors" | "events" | "cpuMs" | "nodes", number> & { latencies: number[] };
/** The newest step comes first. */
export type History = { at: number; nodes: number; stepMs: number; boundsMs: number[]; steps: Step[] };
/** Latencies are in milliseconds, and absent if there was no request. */
export type Interval = Record<"at" | "rate" | "errorRate" | "eventRate" | "cores", number> & {
  /** Some nodes have no past for it. */
  isPartial: boolean;
  median?: number;
  slowest?: number;
};

/** The oldest comes first. */
export function intervalsOf({ at, nodes: asked, stepMs, boundsMs, steps }: History): Interval[] {
  const intervals = steps.map(({ requests, errors, events, cpuMs, latencies, nodes }, age) => ({
    at: at - age * stepMs,
    isPartial: nodes < asked,
    rate: (requests * 1000) / stepMs,
    errorRate: (errors * 1000) / stepMs,
    eventRate: (events * 1000) / stepMs,
    cores: cpuMs / stepMs,
    median: quantile(boundsMs, latencies, 0.5),
    slowest: quantile(boundsMs, latencies, 0.99),
  }));
  return intervals.reverse();
}

/** Takes the requests in a bucket to be spread evenly over it. */
function quantile(bounds: number[], counts: number[], share: number): number | undefined {
  let rank = share * counts.reduce((sum, count) => sum + count, 0);
  if (rank <= 0) return undefined;
  for (const [bucket, count] of counts.entries()) {
    const start = bounds[bucket - 1] ?? 0;
    if (count >= rank) return start + (((bounds[bucket] ?? start) - start) * rank) / count;
    rank -= count;
  }
  return bounds.at(-1);
}
