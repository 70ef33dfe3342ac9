package org.peerlog.peer.record;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The SHA-256 of each of an answer's rows, which may be added in any order. Not thread-safe. */
public final class RowHashes {
  /** The most heap that a row takes, also while the list grows or is sorted. */
  public static final int BYTES_PER_ROW = 64;

  private final MessageDigest sha = RecordHead.sha256();
  private final List<byte[]> hashes = new ArrayList<>();

  public void add(List<?> row) {
    hashes.add(sha.digest(RecordHead.line(row.stream())));
  }

  void addInOrderTo(MessageDigest whole) {
    hashes.sort(Arrays::compareUnsigned);
    hashes.forEach(whole::update);
  }
}
