package org.peerlog.datalog.engine.path;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.LinkRecords;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * All the cryptography of paths: HMAC-SHA-256 for keys and tickets, and AES-128-GCM for replies.
 * See journal/path-tickets.md. Not thread-safe.
 */
final class Tickets {
  private static final String HMAC = "HmacSHA256";
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int SUCCESSOR_BYTES = Integer.BYTES + Long.BYTES + Ticket.BYTES;

  /** A reply has room for a multiple of so many successors. */
  private static final int PADDING = 4;

  /** For a link's binding and records, which may also use the room of successors that it lacks. */
  private static final int OPEN_LINK_BYTES = 320;

  private @Nullable Mac mac;
  private @Nullable Cipher cipher;

  /**
   * Who may use a ticket, and when.
   *
   * @param node that of the call's return address
   * @param site the part of that address's inbox that names its site
   * @param period see {@link Hints#period}
   */
  record Scope(long attempt, int node, long site, int period) {
    private static final int VISITS = -1;

    /**
     * The origin's, in its visits. Such a ticket shows the link's binding, so it is given only for
     * open calls, and no return address can ask for this scope.
     */
    static Scope ofVisits(long attempt, int period) {
      return new Scope(attempt, VISITS, 0, period);
    }

    boolean isOfVisits() {
      return node == VISITS;
    }
  }

  /** A link's two tickets. They differ only in their proofs, so a start shows which was given. */
  record Pair(Ticket ofCall, Ticket ofAnswerAndCall) {}

  record Successor(SubgoalId link, Ticket ticket) {}

  /**
   * What the reply to a visit's check says of a link.
   *
   * @param binding of the walk's goal at the link's peer; its width has not been checked
   * @param records if there are none, the origin calls it as any other subgoal
   */
  record OpenLink(List<Successor> called, Row binding, @Nullable LinkRecords records) {}

  /** The node's secret has other uses, and any member may choose a subgoal. */
  static byte[] secretForPaths(byte[] nodeSecret) {
    return new Tickets().hmac(nodeSecret, new ByteWriter(16).putString("paths")).array();
  }

  LinkKey keyOf(byte[] secretForPaths, Call subgoal) {
    ByteBuffer digest = hmac(secretForPaths, subgoal.writeTo(new ByteWriter(64)));
    return new LinkKey(digest.getLong(), digest.getLong(), digest.getLong());
  }

  Pair issue(LinkKey key, Scope scope) {
    var message = new ByteWriter(32).putLong(scope.attempt).putLong(scope.site);
    message.putFixedInt(scope.node).putFixedInt(scope.period);
    ByteBuffer digest = hmac(bytesOf(key.high(), key.low()), message);
    var ofCall = new Ticket(digest.getLong(), digest.getLong(), digest.getLong());
    return new Pair(ofCall, new Ticket(ofCall.high(), ofCall.low(), digest.getLong()));
  }

  /**
   * @param nonce never used twice with one ticket
   * @param room at least as many as are called. The reply's length depends on this alone.
   */
  byte[] lock(Ticket ticket, long nonce, List<Successor> called, int room) {
    return encrypt(ticket, nonce, write(called), bytesFor(room));
  }

  /** The same for a visit's check. Null if the binding is too long for the one size. */
  byte @Nullable [] lock(Ticket ticket, long nonce, OpenLink link, int room) {
    ByteWriter plain = LinkRecords.write(link.records, write(link.called).putRow(link.binding));
    int length = bytesFor(room) + OPEN_LINK_BYTES;
    return plain.size() > length ? null : encrypt(ticket, nonce, plain, length);
  }

  /** Null unless the reply was locked under this ticket, and is well formed. */
  @Nullable List<Successor> unlock(Ticket ticket, long nonce, byte[] reply) {
    return decrypt(ticket, nonce, reply, Tickets::readSuccessors);
  }

  /** The same for a visit's check. */
  @Nullable OpenLink unlockOpenLink(Ticket ticket, long nonce, byte[] reply) {
    return decrypt(
        ticket,
        nonce,
        reply,
        in -> new OpenLink(readSuccessors(in), in.getRow(new Row()), LinkRecords.read(in)));
  }

  /** What that lock has left for records. */
  static int roomForRecords(int called, Row binding, int room) {
    return bytesFor(room)
        + OPEN_LINK_BYTES
        - (1 + called * SUCCESSOR_BYTES)
        - (2 + binding.length());
  }

  private static int bytesFor(int successors) {
    return 1 + Math.ceilDiv(Math.max(1, successors), PADDING) * PADDING * SUCCESSOR_BYTES;
  }

  private static ByteWriter write(List<Successor> called) {
    var out = new ByteWriter(256).putByte(called.size());
    for (Successor each : called) {
      each.ticket.writeTo(out.putFixedInt(each.link.peer()).putLong(each.link.id()));
    }
    return out;
  }

  private static List<Successor> readSuccessors(ByteReader in) {
    List<Successor> called = new ArrayList<>(1);
    for (int left = in.getInt(TailCalls.MOST); left > 0; left--) {
      called.add(new Successor(new SubgoalId(in.getFixedInt(), in.getLong()), Ticket.readFrom(in)));
    }
    return called;
  }

  private byte[] encrypt(Ticket ticket, long nonce, ByteWriter plain, int length) {
    try {
      return cipher(Cipher.ENCRYPT_MODE, ticket, nonce)
          .doFinal(Arrays.copyOf(plain.toArray(), length));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
  }

  private <T> @Nullable T decrypt(
      Ticket ticket, long nonce, byte[] reply, Function<ByteReader, T> reader) {
    if (reply.length <= TAG_BYTES
        || reply.length > TAG_BYTES + bytesFor(TailCalls.MOST) + OPEN_LINK_BYTES) {
      return null;
    }
    try {
      return reader.apply(
          new ByteReader(cipher(Cipher.DECRYPT_MODE, ticket, nonce).doFinal(reply)));
    } catch (AEADBadTagException | MalformedException _) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
  }

  private Cipher cipher(int mode, Ticket ticket, long nonce) throws GeneralSecurityException {
    if (cipher == null) {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    }
    cipher.init(
        mode,
        new SecretKeySpec(bytesOf(ticket.high(), ticket.low()), "AES"),
        new GCMParameterSpec(
            Byte.SIZE * TAG_BYTES, ByteBuffer.allocate(NONCE_BYTES).putLong(nonce).array()));
    return cipher;
  }

  private ByteBuffer hmac(byte[] key, ByteWriter message) {
    try {
      if (mac == null) {
        mac = Mac.getInstance(HMAC);
      }
      mac.init(new SecretKeySpec(key, HMAC));
      mac.update(message.array(), 0, message.size());
      return ByteBuffer.wrap(mac.doFinal());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HMAC-SHA-256 failed", e);
    }
  }

  private static byte[] bytesOf(long high, long low) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
  }
}
