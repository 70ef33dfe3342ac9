package org.peerlog.peer.access;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.FormerCopy;
import org.peerlog.datalog.directory.Moves;

/**
 * The replicas that have left, and may have the latest list of tokens that this node signed.
 *
 * <p>Invariant: a node that starts neither uses nor hands on its own list until it has seen that of
 * each node that has been its replica since it was last known to be current. A {@link Mark} says
 * when that was, and goes back in time with whatever it vouches for. The one in the data folder is
 * written at once. The one in the node's folder outlives those tokens, so it is written only when
 * the present partner has them too.
 */
final class FormerReplicas {
  /**
   * No copy that left under this placement, or before it, knows more than this node.
   *
   * @param partner the other copy's key at that time, which a placement from a new or restored
   *     owner's folder does not list once it has left; empty if it is not known
   */
  record Mark(long placedAtMillis, String partner) {}

  private final TokenFile inData;
  private final TokenFile inNodeFolder;
  private final long sinceMillis;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private final Mark start;
  private @Nullable Mark ofData;
  private @Nullable Mark ofNodeFolder;

  /**
   * @param sinceMillis no copy that left then, or earlier, can have a later list of this node's
   * @param hasOnlyItsOwnList whether it has held the peer throughout, and followed no other primary
   *     since its mark. Then an earlier mark stands in for {@code sinceMillis}.
   * @param inStepAtMillis stands in for the mark in a folder that has none, such as one that an
   *     earlier release wrote
   */
  FormerReplicas(
      TokenFile inData,
      TokenFile inNodeFolder,
      long sinceMillis,
      boolean hasOnlyItsOwnList,
      long inStepAtMillis,
      long placedAtMillis)
      throws IOException {
    this.inData = inData;
    this.inNodeFolder = inNodeFolder;
    ofData = inData.readHeard();
    ofNodeFolder = inNodeFolder.readHeard();
    List<Mark> marks =
        Stream.concat(Stream.ofNullable(ofData), Stream.ofNullable(ofNodeFolder)).toList();
    long markedMillis = marks.stream().mapToLong(Mark::placedAtMillis).max().orElse(sinceMillis);
    this.sinceMillis = hasOnlyItsOwnList ? Math.min(markedMillis, sinceMillis) : sinceMillis;
    start =
        marks.stream()
            .map(mark -> believed(mark, placedAtMillis))
            .max(Comparator.comparingLong(Mark::placedAtMillis))
            .orElse(believed(new Mark(inStepAtMillis, ""), placedAtMillis));
  }

  /** A time that is later than the placement is by a former owner's clock. */
  private Mark believed(Mark mark, long placedAtMillis) {
    if (mark.placedAtMillis < sinceMillis) {
      return new Mark(sinceMillis, "");
    }
    return mark.placedAtMillis > placedAtMillis ? new Mark(sinceMillis, mark.partner) : mark;
  }

  /** The keys of those that are still to answer. From any thread. */
  List<String> awaited(Moves moves, String partner) {
    return leftSince(start.placedAtMillis, moves, partner).stream()
        .filter(key -> !moves.areAllOthersOff() && !answered.contains(key))
        .toList();
  }

  /** Whether that machine may give a list back. From any thread. */
  boolean includes(String key, Moves moves, String partner) {
    return leftSince(sinceMillis, moves, partner).contains(key);
  }

  private List<String> leftSince(long millis, Moves moves, String partner) {
    var keys = new ArrayList<String>();
    for (FormerCopy copy : moves.formerCopies()) {
      if (copy.leftAtMillis() > millis && !copy.isOff()) {
        keys.add(copy.key());
      }
    }
    if (!start.partner.isEmpty()
        && !start.partner.equals(partner)
        && moves.signedOffAtMillis() <= start.placedAtMillis
        && !keys.contains(start.partner)) {
      keys.add(start.partner);
    }
    return keys;
  }

  /** What it sent is on disk. Returns whether that is its first answer. */
  boolean answered(String key) {
    return answered.add(key);
  }

  /** The copies may get in step before the tokens do, and that must not pass for a mark. */
  void stillWaiting() throws IOException {
    if (ofData == null && ofNodeFolder == null) {
      bothCopiesAreCurrent(start);
    }
  }

  void dataIsCurrent(Mark now) throws IOException {
    if (!now.equals(ofData)) {
      inData.writeHeard(now);
      ofData = now;
    }
  }

  void bothCopiesAreCurrent(Mark now) throws IOException {
    if (!now.equals(ofNodeFolder)) {
      inNodeFolder.writeHeard(now);
      ofNodeFolder = now;
    }
  }
}
