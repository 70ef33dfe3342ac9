package org.peerlog.simulation.oracle;

/**
 * What to assume about the unknowable: a relation that can't be read, a peer that took no part,
 * arithmetic that fails, an atom that depends on its own negation. A row that the engine gives must
 * hold under both guesses, and so must all of an answer that it calls complete.
 */
public enum Guess {
  NOTHING_HOLDS,
  ALL_HOLDS
}
