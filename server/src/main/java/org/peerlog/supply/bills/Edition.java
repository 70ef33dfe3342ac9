package org.peerlog.supply.bills;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What a document says of its place among the documents of its product. */
public record Edition(@Nullable Serial serial, @Nullable Instant created) {
  static final Edition UNKNOWN = new Edition(null, null);

  /** The versions of one document share its number. */
  public record Serial(String number, long version) {
    @Override
    public String toString() {
      return "version %d of %s".formatted(version, number);
    }
  }

  /** Many tools give each export a new number, or always version 1. Then the times decide. */
  boolean isOlderThan(Edition other) {
    if (serial != null
        && other.serial != null
        && serial.number.equals(other.serial.number)
        && serial.version != other.serial.version) {
      return serial.version < other.serial.version;
    }
    return created != null && other.created != null && created.isBefore(other.created);
  }

  /** A document that has no number or no time does not make the peer forget the last one. */
  Edition over(Edition earlier) {
    return new Edition(
        serial == null ? earlier.serial : serial, created == null ? earlier.created : created);
  }

  @Override
  public String toString() {
    return ((serial == null ? "" : serial) + (created == null ? "" : " written at " + created))
        .strip();
  }
}
