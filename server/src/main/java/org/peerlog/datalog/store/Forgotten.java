package org.peerlog.datalog.store;

/**
 * An owner's order to forget the versions before one.
 *
 * @param mac the primary's code for it, by which it knows the order if its replica hands it back
 */
public record Forgotten(long before, long mac) {
  public static final Forgotten NOTHING = new Forgotten(0, 0);
}
