package org.peerlog.datalog.engine.api;

import java.util.Comparator;
import java.util.Locale;
import org.peerlog.datalog.directory.Peer;

/**
 * A peer that was called and could not answer. Long texts are cut short, since any value may be
 * used as a peer's name.
 *
 * <p>Those names can be chosen to have one hash code, and a {@link java.util.HashSet} stays fast
 * then only if its keys are comparable.
 */
public record Missing(String peer, Reason reason, String detail) implements Comparable<Missing> {
  private static final Comparator<Missing> ORDER =
      Comparator.comparing(Missing::cause).thenComparing(Missing::detail);

  private static final int LONGEST_NAME = 128;
  private static final int LONGEST_DETAIL = 1000;
  private static final String HELD_UP = "it needs a call that failed according to node ";

  public Missing {
    peer = cutShort(peer, LONGEST_NAME);
    detail = cutShort(detail, LONGEST_DETAIL);
  }

  private static String cutShort(String text, int longest) {
    if (text.length() <= longest) {
      return text;
    }
    int end = Character.isHighSurrogate(text.charAt(longest - 2)) ? longest - 2 : longest - 1;
    return text.substring(0, end) + "…";
  }

  public static Missing unreachable(Peer peer) {
    return new Missing(
        peer.name().toString(), Reason.UNREACHABLE, "neither of its copies could be reached");
  }

  /**
   * That peer's answers rest on a call that failed. A verdict has this only if no node has reported
   * the failure itself.
   */
  public static Missing heldUp(String peer, String node) {
    return new Missing(peer, Reason.EVALUATION_ERROR, HELD_UP + node + ", which did not say why");
  }

  public boolean isHeldUp() {
    return reason == Reason.EVALUATION_ERROR && detail.startsWith(HELD_UP);
  }

  /** The same for entries that differ only in their detail. */
  public record Cause(String peer, Reason reason) implements Comparable<Cause> {
    private static final Comparator<Cause> ORDER =
        Comparator.comparing(Cause::peer).thenComparing(Cause::reason);

    @Override
    public int compareTo(Cause other) {
      return ORDER.compare(this, other);
    }
  }

  @Override
  public int compareTo(Missing other) {
    return ORDER.compare(this, other);
  }

  public Cause cause() {
    return new Cause(peer, reason);
  }

  /** With its two strings, at two bytes a character, and its place in a set. */
  public int memoryBytes() {
    return 192 + 2 * (peer.length() + detail.length());
  }

  public boolean isUnreachable() {
    return reason == Reason.UNREACHABLE;
  }

  public enum Reason {
    UNREACHABLE,
    DEADLINE,
    UNKNOWN_PEER,
    UNKNOWN_RELATION,
    DENIED,
    NOT_STRATIFIED,
    EVALUATION_ERROR,
    LIMIT,
    VERSION_GONE,
    /** A call fits none of its relation's modes. To clients this is {@code denied}. */
    NO_MODE,
    /** The query lost its memory for others' sake. Clients get 429 if that is still possible. */
    BUSY;

    /** The name in the HTTP API. */
    public String code() {
      return (this == NO_MODE ? DENIED : this).name().toLowerCase(Locale.ROOT);
    }
  }

  /** A version that the asker or an earlier part of the query had read now means other facts. */
  public static Missing otherHistory(String peer) {
    return new Missing(
        peer,
        Reason.VERSION_GONE,
        "it went back to an older history, or left and came back, since that version was first"
            + " read; ask again at its latest");
  }
}
