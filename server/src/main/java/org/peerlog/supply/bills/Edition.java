package org.peerlog.supply.bills;

import java.time.Instant;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What a document says of its place among the documents of its product. */
public record Edition(@Nullable Serial serial, @Nullable Instant created) {
  public static final Edition UNKNOWN = new Edition(null, null);

  /** The versions of one document share its number. */
  public record Serial(String number, long version) {
    private static final String OF_BYTES = "crc32c:";

    /** For a file that has neither a number nor a time. It only tells that file from others. */
    public static Serial ofBytes(byte[] file) {
      var checksum = new CRC32C();
      checksum.update(file);
      return new Serial(OF_BYTES + Long.toHexString(checksum.getValue()), 1);
    }

    boolean isOfBytes() {
      return number.startsWith(OF_BYTES);
    }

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
        serial == null || serial.isOfBytes() ? earlier.serial : serial,
        created == null ? earlier.created : created);
  }

  @Override
  public String toString() {
    return ((serial == null ? "" : serial) + (created == null ? "" : " written at " + created))
        .strip();
  }
}
