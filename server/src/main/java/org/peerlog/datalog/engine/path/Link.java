package org.peerlog.datalog.engine.path;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * One of this node's subgoals that lies on a long chain of tail calls.
 *
 * <p>Invariant: an id stands for one subgoal for ever, and a successor's key came from that
 * successor's own primary. Answers rest on this alone, and no write can make it untrue.
 *
 * @param successors the calls that it made to other links, with their keys
 * @param otherCalls how many more it made to other peers
 * @param path the encoded ids of this link and then of those beyond it, or nothing. It came from
 *     its successors, and may be stale or false.
 * @param backoff each step of it halves the chance that a query has the link mapped again
 * @param mappedIn see {@link Hints#period}
 */
public record Link(
    LinkKey key,
    Call subgoal,
    Map<Call, LinkKey> successors,
    int otherCalls,
    Row path,
    int backoff,
    int mappedIn) {
  /**
   * The backoff of a link whose path is full or leads back to it, so that nothing seems missing.
   */
  static final int WHOLE = 13;

  private static final int FEWEST_HALVINGS = 3;

  public SubgoalId name() {
    return new SubgoalId(subgoal.peer(), key.id());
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
    return new Link(key, subgoal, successors, otherCalls, encoded, backoff, mappedIn);
  }

  /**
   * Whether a new call may lead along the chain. One beside a whole path is taken for a leaf, and a
   * successor that is merely gone costs only its check, and may come back.
   *
   * @param called how many of its calls are now to successors
   */
  boolean hasChanged(int called, int calls) {
    return calls - called > otherCalls && (called < successors.size() || !isWhole());
  }

  boolean hasChanged(Set<Call> calls) {
    return hasChanged((int) calls.stream().filter(successors::containsKey).count(), calls.size());
  }

  /**
   * Whether to map it again although it has no new call. A query checks all the links of a chain,
   * and one mapping covers them all, so the chance for each is small.
   *
   * @param called how many of its calls are now to successors
   */
  boolean isDue(long random, int called) {
    int halvings = Long.numberOfTrailingZeros(random) - FEWEST_HALVINGS;
    return called < successors.size() ? halvings > 0 : hasPath() && halvings >= backoff;
  }

  ByteWriter writeTo(ByteWriter out) {
    subgoal.writeTo(key.writeTo(out)).putVarint(successors.size());
    successors.forEach((call, itsKey) -> itsKey.writeTo(call.writeTo(out)));
    return out.putVarint(otherCalls).putRow(path).putVarint(backoff).putVarint(mappedIn);
  }

  /** The id of an encoded link, or null if the link is of another subgoal. */
  static @Nullable Long idIfFor(Call subgoal, byte[] encoded) {
    LinkKey key = LinkKey.readFrom(new ByteReader(encoded));
    ByteWriter start = subgoal.writeTo(key.writeTo(new ByteWriter(96)));
    int length = start.size();
    return length <= encoded.length && Arrays.equals(start.array(), 0, length, encoded, 0, length)
        ? key.id()
        : null;
  }

  static Call subgoalOf(byte[] encoded) {
    var in = new ByteReader(encoded);
    LinkKey.readFrom(in);
    return Call.readFrom(in);
  }

  static Link readFrom(ByteReader in) {
    LinkKey key = LinkKey.readFrom(in);
    Call subgoal = Call.readFrom(in);
    Map<Call, LinkKey> successors = new LinkedHashMap<>(2);
    for (int left = in.getInt(TailCalls.MOST); left > 0; left--) {
      successors.put(Call.readFrom(in), LinkKey.readFrom(in));
    }
    return new Link(
        key,
        subgoal,
        successors,
        in.getInt(TailCalls.MOST),
        in.getRow(new Row()).copy(),
        in.getInt(WHOLE),
        in.getInt());
  }
}
