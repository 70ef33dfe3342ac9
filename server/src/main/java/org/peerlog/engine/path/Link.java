package org.peerlog.engine.path;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Row;

/**
 * One of this node's subgoals that lies on a long chain of tail calls.
 *
 * <p>Invariant: an id stands for one subgoal for ever, and a successor's id came from that
 * successor's own primary. Answers rest on this alone, and no write can make it untrue.
 *
 * @param successors calls that it has made to other peers, with their ids
 * @param path the encoded ids of this link and then of those beyond it, or nothing. It came from
 *     its successors, and may be stale or false.
 * @param backoff each step of it halves the chance that a check has the link mapped again
 */
public record Link(long id, Call subgoal, Map<Call, Long> successors, Row path, int backoff) {
  /**
   * The backoff of a link whose path is full or leads back to it, so that nothing seems missing.
   */
  static final int WHOLE = 13;

  private static final int FEWEST_HALVINGS = 3;

  public SubgoalId name() {
    return new SubgoalId(subgoal.peer(), id);
  }

  public boolean isWhole() {
    return backoff == WHOLE;
  }

  public boolean hasPath() {
    return path.length() > 0;
  }

  /**
   * @param beyond what follows this link, which is put first
   */
  public Link withPath(List<SubgoalId> beyond) {
    var out = name().writeTo(new ByteWriter(256).putVarint(1 + beyond.size()));
    beyond.forEach(each -> each.writeTo(out));
    return withPath(out.asRow().copy());
  }

  Link withPath(Row encoded) {
    return new Link(id, subgoal, successors, encoded, backoff);
  }

  /**
   * Whether a check is to have it mapped again. A query checks all the links of a chain, and one
   * mapping covers them all, so the chance for each is small.
   *
   * @param hasChanged whether it no longer calls all its successors
   */
  boolean isDue(long random, boolean hasChanged) {
    int halvings = Long.numberOfTrailingZeros(random) - FEWEST_HALVINGS;
    return hasChanged ? halvings > 0 : hasPath() && halvings >= backoff;
  }

  ByteWriter writeTo(ByteWriter out) {
    subgoal.writeTo(out.putLong(id)).putVarint(successors.size());
    successors.forEach((call, callId) -> call.writeTo(out).putLong(callId));
    return out.putRow(path).putVarint(backoff);
  }

  /** The id of an encoded link, or null if the link is of another subgoal. */
  static @Nullable Long idIfFor(Call subgoal, byte[] encoded) {
    long id = new ByteReader(encoded).getLong();
    ByteWriter start = subgoal.writeTo(new ByteWriter(64).putLong(id));
    int length = start.size();
    return length <= encoded.length && Arrays.equals(start.array(), 0, length, encoded, 0, length)
        ? id
        : null;
  }

  static Link readFrom(ByteReader in) {
    long id = in.getLong();
    Call subgoal = Call.readFrom(in);
    Map<Call, Long> successors = new LinkedHashMap<>(2);
    for (int left = in.getInt(TailCalls.MOST); left > 0; left--) {
      successors.put(Call.readFrom(in), in.getLong());
    }
    return new Link(id, subgoal, successors, in.getRow(new Row()).copy(), in.getInt(WHOLE));
  }
}
