package org.peerlog.datalog.engine.wire;

import java.security.MessageDigest;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;

/**
 * Names the bytes of one whole record: 128 bits of SHA-256 of its binding and itself. Its node and
 * the origin each work it out, so it never travels, and is the same at every copy and for ever.
 */
public record RecordToken(long high, long low) {
  /**
   * @param binding its width is the walk's, so it is plain where it ends
   * @param record as {@link RecordEntry#record}
   */
  public static RecordToken of(Row binding, Row record) {
    MessageDigest sha = Digests.ofThisThread();
    sha.update(binding.bytes(), binding.from(), binding.length());
    sha.update(record.bytes(), record.from(), record.length());
    return finish(sha);
  }

  static RecordToken finish(MessageDigest sha) {
    var in = new ByteReader(sha.digest());
    return new RecordToken(in.getLong(), in.getLong());
  }

  /** The part that travels with a held record's name. It finds nearly every change by itself. */
  public int tag() {
    return (int) low & 0xFFFF;
  }
}
