package org.peerlog.supply.bills;

/** A part's number and its maker. It is ordered for the same reason as {@link Line}. */
public record PartKey(String number, String maker) implements Comparable<PartKey> {
  @Override
  public int compareTo(PartKey other) {
    int order = number.compareTo(other.number);
    return order != 0 ? order : maker.compareTo(other.maker);
  }
}
