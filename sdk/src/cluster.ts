// What a cluster tells of itself.

/** Why the cluster ordered a change, or why one happened. */
export type ClusterReason =
  | "loss"
  | "stuck"
  | "retirement"
  | "control"
  | "return"
  | "surplus"
  | "disk"
  | "waiting"
  | "overload"
  | "size"
  | "growth"
  | "zone"
  | "team"
  | "join"
  | "share"
  | "election"
  | "stop";

export interface ClusterHistoryEntry {
  seq: number;
  /** In milliseconds since 1970. */
  at: number;
  /** The first three are orders. `leader` is a change of leader that nobody ordered. */
  kind:
    | "handover"
    | "move"
    | "split"
    | "leader"
    | "joined"
    | "restarted"
    | "down"
    | "back"
    | "stalled"
    | "retired";
  reason: ClusterReason | null;
  /** A shard's number, or `control`. */
  shard: string | null;
  /** The node that it happened to, or the shard's leader. */
  node: string | null;
  /** The stores that lose the leadership or a copy. */
  from: string[];
  /** The stores that gain it. */
  to: string[];
}
