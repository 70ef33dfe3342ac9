package org.peerlog.datalog.engine.wire;

import java.security.MessageDigest;
import java.util.BitSet;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/**
 * What a {@link VisitReply} says of the visit's {@link HeldRecords}. Only {@link
 * HeldRecords#confirmedBy} may be believed, and not {@link #same} by itself.
 *
 * @param credit how many the next visit may hold; at least one
 * @param examined how many, from the first on, the node has had time for
 * @param same of those, the ones for which a call would return a whole record with the same tag
 * @param digest of the whole tokens of those records, in order
 * @param work of each peer that has such a record, with its version's epoch. As with {@link
 *     LinkRecords#work}, it is not the query's until one of those records proves to be needed.
 */
public record Confirmations(
    int credit, int examined, BitSet same, RecordToken digest, List<Message.PeerWork> work) {

  /** Takes the node's finding on one held record after another. */
  public static final class Builder {
    private static final int HASHED_AT_ONCE = 1024;

    private final BitSet same = new BitSet();
    private final MessageDigest sha = Digests.newSha();
    private final ByteWriter unhashed = new ByteWriter(0);
    private int examined;

    public void addSame(RecordToken token) {
      same.set(examined++);
      if (unhashed.putLong(token.high()).putLong(token.low()).size() == HASHED_AT_ONCE) {
        hash();
      }
    }

    public void addOther() {
      examined++;
    }

    public int examined() {
      return examined;
    }

    public Confirmations build(int credit, List<Message.PeerWork> work) {
      hash();
      return new Confirmations(credit, examined, same, RecordToken.finish(sha), work);
    }

    private void hash() {
      sha.update(unhashed.array(), 0, unhashed.size());
      unhashed.clear();
    }
  }

  /** The bits are those of the others, so that none is sent after the last of them. */
  void writeTo(ByteWriter out) {
    var others = (BitSet) same.clone();
    others.flip(0, examined);
    out.putVarint(credit - 1).putVarint(examined).putBytes(others.toByteArray());
    PeerCodec.encodePeerWork(work, out.putLong(digest.high()).putLong(digest.low()));
  }

  static Confirmations readFrom(ByteReader in) {
    int credit = 1 + in.getInt(HeldRecords.MOST - 1);
    int examined = in.getInt(HeldRecords.MOST);
    BitSet same = BitSet.valueOf(in.getRaw(in.getInt(HeldRecords.MOST / Byte.SIZE)));
    if (same.length() > examined) {
      throw new MalformedException("a finding on a record that was not examined");
    }
    same.flip(0, examined);
    var digest = new RecordToken(in.getLong(), in.getLong());
    return new Confirmations(credit, examined, same, digest, PeerCodec.peerWork(in));
  }
}
