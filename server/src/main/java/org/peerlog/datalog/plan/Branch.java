package org.peerlog.datalog.plan;

/**
 * A step and all that follows it. Rules that begin with the same steps share them, so the facts
 * that they have in common are read once.
 *
 * @param refuted for a negation, what follows if its call has an answer after all. Rules that part
 *     ways at {@code p} and {@code not p} make one call between them.
 * @param live the slots filled before this step that later steps read: what a supplementary
 *     relation has to keep
 * @param once whether nothing later reads what this step binds, so that one match is as good as
 *     many
 * @param distinct for a lookup, whether nothing reads any column that it binds except the index's
 *     next after the key, so that one fact for each value of that column is as good as all
 * @param callSite numbers the plan's calls from 0; unused for other steps
 */
public record Branch(
    Step step,
    Branch[] next,
    Branch[] refuted,
    int[] live,
    boolean once,
    boolean distinct,
    int callSite) {
  /** Shared, so that a look at it costs no wait for memory. */
  public static final Branch[] NONE = {};
}
