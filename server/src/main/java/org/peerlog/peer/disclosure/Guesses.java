package org.peerlog.peer.disclosure;

import org.peerlog.datalog.directory.Peer;

/** Each member's budget of part numbers that a maker does not have. Must not block. */
public interface Guesses {
  Guesses UNLIMITED = new Guesses() {};

  /** Whether the asker has used its budget at that maker up. */
  default boolean isSweeping(Peer asker, Peer maker) {
    return false;
  }

  /**
   * @param numberHash the same for the same number, which is counted once
   */
  default void countMiss(Peer asker, Peer maker, int numberHash) {}

  /** Takes back a miss, if it was counted, whose number has turned out to be in a bill. */
  default void forgive(Peer asker, Peer maker, int numberHash) {}
}
