package org.peerlog.datalog.engine.api;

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

  /** A site has waited for a third of the query's time, and so may have sent no report. */
  default void starved() {}

  /** Its last frames are about to leave, and can say that its places are free. */
  default void ending() {}
}
