package org.peerlog.replication;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far the copies that have left may have taken a peer.
 *
 * <p>Invariant: a log that {@link Epochs#covers} each mark has every write that those copies
 * acknowledged or showed. That is the rule by which a partner's log is judged, too.
 *
 * @param marks the highest first
 */
public record Reach(List<Mark> marks) {
  public static final Reach NONE = new Reach(List.of());

  static final int MOST_MARKS = 16;

  /**
   * A place in a former copy's log.
   *
   * @param adopted the entries up to this version may have been read. A later one may never have
   *     been confirmed, which an {@link Epochs.End} can prove.
   */
  public record Mark(Position place, long adopted) {
    boolean isCertain() {
      return adopted >= place.version();
    }
  }

  public Reach {
    marks = List.copyOf(marks);
  }

  /** The peer is known to have reached this place. */
  public static Reach of(Position known) {
    return of(known, known.version());
  }

  static Reach of(Position end, long adopted) {
    return end.version() == 0 ? NONE : new Reach(List.of(new Mark(end, adopted)));
  }

  public boolean isEmpty() {
    return marks.isEmpty();
  }

  public Position furthest() {
    return isEmpty() ? Position.START : marks.getFirst().place();
  }

  /** A certain mark makes those before it needless. One that may be disproved does not. */
  Reach and(Reach other) {
    List<Mark> all =
        Stream.concat(marks.stream(), other.marks.stream())
            .distinct()
            .sorted(Comparator.comparingLong(mark -> -mark.place().version()))
            .toList();
    List<Mark> certain = all.stream().filter(Mark::isCertain).limit(1).toList();
    long floor = certain.isEmpty() ? 0 : certain.getFirst().place().version();
    List<Mark> kept =
        Stream.concat(all.stream().filter(mark -> mark.place().version() > floor), certain.stream())
            .toList();
    return kept.size() > MOST_MARKS ? of(kept.getFirst().place()) : new Reach(kept);
  }
}
