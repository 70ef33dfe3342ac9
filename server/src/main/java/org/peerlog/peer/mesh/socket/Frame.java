package org.peerlog.peer.mesh.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.peerlog.datalog.value.ByteWriter;

/** On the wire: four bits of kind, 28 bits of length, then the payload. */
public record Frame(Kind kind, byte[] payload) {
  public static final int HEADER_BYTES = Integer.BYTES;
  public static final int LENGTH_BITS = 28;

  /** The limit until the sender has earned a larger one. */
  public static final int MAX_CONTROL_BYTES = 1024;

  /** Room for some 25,000 nodes. */
  public static final int MAX_DIRECTORY_BYTES = 4 << 20;

  /** Room for some 40,000 tokens. */
  public static final int MAX_FAREWELL_BYTES = 4 << 20;

  public static final Frame ACCEPT = new Frame(Kind.ACCEPT, new byte[0]);
  public static final Frame PING = new Frame(Kind.PING, new byte[0]);
  public static final Frame PONG = new Frame(Kind.PONG, new byte[0]);
  public static final Frame UNHEARD = new Frame(Kind.UNHEARD, new byte[0]);
  public static final Frame READING = new Frame(Kind.READING, new byte[0]);

  /** The numbers of the first two never change, so that any two versions can refuse each other. */
  public enum Kind {
    /** See {@code Hello}. */
    HELLO(0),
    /** Why the sender is about to hang up, for the other side's log. */
    REFUSAL(1),
    /** The signed directory. */
    DIRECTORY(2),
    /** The serial of the sender's directory. */
    SERIAL(3),
    /** See {@code Offer}. */
    OFFER(4),
    /** This connection is now the link. */
    ACCEPT(5),
    PING(6),
    /** All that was sent before the ping has arrived. */
    PONG(7),
    /** The sender is working through a backlog, behind which a ping may be waiting. */
    READING(8),
    DATA(9),
    /** See {@code SealKeys}. */
    SEAL_KEY(10),
    /** The sender hears nothing from us, though we may hear it well. */
    UNHEARD(11),
    /** Comes before a refusal: the authority's word that the receiver's key is out. */
    DISMISSAL(12),
    /** The sender's renewed certificate, by which the link is judged from now on. */
    CERTIFICATE(13),
    /** Follows the hello of a node that has been dismissed: what its copies hand over. */
    FAREWELL(14);

    public final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  public static Frame refusal(String reason) {
    String cut = reason.substring(0, Math.min(reason.length(), MAX_CONTROL_BYTES / 3));
    return new Frame(Kind.REFUSAL, cut.getBytes(UTF_8));
  }

  public static Frame directory(String text) {
    return new Frame(Kind.DIRECTORY, text.getBytes(UTF_8));
  }

  /** One that is too long is left empty, which says nothing. */
  public static Frame farewell(byte[] payload) {
    return new Frame(Kind.FAREWELL, payload.length > MAX_FAREWELL_BYTES ? new byte[0] : payload);
  }

  public static Frame serial(long serial) {
    return new Frame(Kind.SERIAL, new ByteWriter(Long.BYTES).putLong(serial).toArray());
  }

  public int header() {
    return kind.code << LENGTH_BITS | payload.length;
  }

  /** A refusal's reason, made safe to log. */
  public String reason() {
    String text = new String(payload, 0, Math.min(payload.length, MAX_CONTROL_BYTES), UTF_8);
    return "it refused us: " + text.replaceAll("[^ -~]", "?");
  }
}
