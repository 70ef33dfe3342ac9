package org.peerlog.peer.disclosure;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a peer's disclosure log. */
public sealed interface Disclosed {
  /**
   * What one query took from one relation, through one peer's calls.
   *
   * @param version the one that it read, or 0 if that is not known
   * @param confirmed how many of the bindings had their tuples only confirmed
   */
  record Entry(
      long timeMillis,
      long query,
      long version,
      String caller,
      String origin,
      String asker,
      String relation,
      long bindings,
      long tuples,
      long confirmed)
      implements Disclosed {
    Entry withConfirmed(long count) {
      return new Entry(
          timeMillis, query, version, caller, origin, asker, relation, bindings, tuples, count);
    }
  }

  /**
   * Entries that a failing disk or a crash cost. The log says so, rather than look whole.
   *
   * @param entries how many, or 0 if that is unknown
   */
  record Gap(long timeMillis, long entries) implements Disclosed {}

  /**
   * @param lines newest first
   * @param next where the next page starts; null after the last
   */
  record Page(List<Disclosed> lines, @Nullable Long next) {}
}
