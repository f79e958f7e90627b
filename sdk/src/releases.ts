// Releases for all spaces whose names have a prefix.
import type { Deployment } from "./deployment.js";

/** One of several programs has its own `source`, or names another that has the same. */
export type Sourced = { source: string } | { sourceOf: string };

/** A `can` or `limits` that is left out stays as the release in force has it. */
export type ReleasedProgram = Sourced & Pick<Deployment, "config" | "acceptFrom" | "can" | "limits">;

export interface InForce {
  release: number;
  /** The part of the prefix's spaces that it is for. */
  percent: number;
}

export interface ListedRelease extends InForce {
  createdAt: number;
  /** Those that run all of its code now. */
  spaces: number;
  /** Those that have taken it, and have since replaced or removed one of its programs. */
  patched: number;
  /** What failed in spaces while they had it, and has not been retried or dismissed. */
  failures: number;
  /** The hash of each one's source. */
  programs: Record<string, string>;
}

export interface RefusingSpace {
  space: string;
  message: string;
}

export interface Releases {
  prefix: string;
  /** Newest first. */
  releases: ListedRelease[];
  /** The spaces under the prefix that have none of them. */
  others: number;
  /** Those that have yet to take the release that is for them. */
  moving: number;
  /** Those that cannot take it, and keep their whole earlier release. */
  refused: number;
  /** The first 20 by name. */
  refusals: RefusingSpace[];
  /** The first 20 by name that a release counts as `patched`. */
  patchedSpaces: string[];
  /** The names of the prefix's secrets. */
  secrets: string[];
}

export interface ListedPrefix {
  prefix: string;
  inForce: InForce[];
  secrets: string[];
}

/** Pending work that would be left without its handler. */
export interface StrandedWork {
  space: string;
  kind: "event" | "timer" | "reply";
  program: string;
  stream: string;
  count: number;
}

/** What a dry run has found. */
export interface ReleasePreview {
  /** All under the prefix. */
  spaces: number;
  /** Those that the release would be for. */
  picked: number;
  stranded: StrandedWork[];
  refusals: RefusingSpace[];
  /** The spaces that have more pending work than was looked at. */
  partial: string[];
}
