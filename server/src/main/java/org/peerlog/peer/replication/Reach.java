package org.peerlog.peer.replication;

import java.util.List;
import java.util.stream.Stream;

/**
 * How far a copy may have taken its peer.
 *
 * <p>Invariant: a log that {@link Epochs#covers} each mark has every write that the copy
 * acknowledged or showed. That is the rule by which a partner's log is judged, too.
 *
 * @param marks the store's known place last
 */
public record Reach(List<Mark> marks) {
  public static final Reach NONE = new Reach(List.of());

  /** The known place, the end of the log, and what the node has {@link Reached}. */
  static final int MOST_MARKS = 3;

  /**
   * A place in a former copy's log.
   *
   * @param adopted the entries up to this version may have been read. A later one may never have
   *     been confirmed, which an {@link Epochs.End} can prove.
   */
  public record Mark(Position place, long adopted) {}

  public Reach {
    marks = List.copyOf(marks);
  }

  /**
   * @param known a place that the peer is known to have reached
   * @param end that of a log which may go further
   */
  static Reach of(Position known, Position end, long adopted) {
    var certain = new Mark(known, known.version());
    return new Reach(
        end.version() > known.version()
            ? List.of(new Mark(end, adopted), certain)
            : List.of(certain));
  }

  Reach atLeast(Position known) {
    return known.version() <= (marks.isEmpty() ? 0 : marks.getLast().place().version())
        ? this
        : new Reach(
            Stream.concat(Stream.of(new Mark(known, known.version())), marks.stream()).toList());
  }
}
