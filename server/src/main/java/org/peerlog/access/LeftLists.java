package org.peerlog.access;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.trust.Keys;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * The lists that primaries had given to a node that is now dismissed. It has no link on which it
 * could be asked for them, so it gives each back to its signer whenever it says that it has
 * stopped.
 */
record LeftLists(List<Left> lists) {
  record Left(String peer, SignedTokens list) {}

  static LeftLists read(Path data) throws IOException {
    var lists = new ArrayList<Left>();
    for (TokenFile file : TokenFile.withSignedLists(data)) {
      if (file.readSigned() instanceof SignedTokens list) {
        lists.add(new Left(file.peer(), list));
      }
    }
    return new LeftLists(lists);
  }

  /** Only those that this key has signed. */
  byte[] encodeFor(String key) {
    var out = new ByteWriter(256);
    for (Left left : lists) {
      if (Keys.sha256(left.list.signer()).equals(key)) {
        var _ = left.list.encode(out.putString(left.peer));
      }
    }
    return out.toArray();
  }

  /**
   * @throws MalformedException if the bytes are anything else
   */
  static LeftLists decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    var lists = new ArrayList<Left>();
    while (in.remaining() > 0) {
      lists.add(new Left(in.getString(), SignedTokens.decode(in)));
    }
    return new LeftLists(lists);
  }
}
