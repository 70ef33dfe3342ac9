package org.peerlog.engine.api;

/**
 * Hears of the load that one query meets, for admission. Called on the query's worker; must not
 * block.
 */
public interface LoadListener {
  /** For a query that no admission watches. */
  LoadListener NONE = new LoadListener() {};

  /** False once the query counts as admitted, or its client may have had a part of the answer. */
  default boolean mayBeRefused() {
    return true;
  }

  /** Whether a node or a link that this origin needs has lately had a backlog. */
  default boolean expectsLoad() {
    return false;
  }

  /** A site has reported, at the end of a chain of messages that has met this load. */
  default void progress(int node, Load load) {}

  /**
   * A node has a longer backlog than this query {@linkplain Load#toleratedMillis tolerates}.
   *
   * @param sinceMillis for how long. A query that is older was part of a burst, which is let in.
   * @param isOverShare whether it has that only for this asker, which has had more than its share
   */
  default void busy(int node, long sinceMillis, boolean isOverShare) {}

  /** An attempt has been given up, as after a fault, and the next one begins. */
  default void startedOver() {}
}
