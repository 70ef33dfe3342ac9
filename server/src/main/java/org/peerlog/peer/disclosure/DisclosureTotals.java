package org.peerlog.peer.disclosure;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is left of the entries for which a log has no more room: one for each caller and relation,
 * at the time of its last read. So no flood of later reads removes the trace of an earlier one.
 * Only the caller is authenticated, and a key that a member could invent would have no bound.
 */
final class DisclosureTotals {
  private static final String SEVERAL = "(several)";

  private record Key(String caller, String relation) {}

  private final Map<Key, Disclosed.Entry> totals = new HashMap<>();
  private Disclosed.@Nullable Gap lastGap;

  void add(Disclosed line) {
    switch (line) {
      case Disclosed.Entry entry ->
          totals.merge(new Key(entry.caller(), entry.relation()), entry, DisclosureTotals::sum);
      case Disclosed.Gap gap ->
          lastGap = lastGap == null ? gap : new Disclosed.Gap(gap.timeMillis(), 0);
    }
  }

  ByteBuffer toBlock() {
    List<Disclosed.Entry> entries = new ArrayList<>(totals.values());
    entries.sort(Comparator.comparingLong(Disclosed.Entry::timeMillis));
    long gapMillis = lastGap == null ? 0 : lastGap.timeMillis();
    var block =
        new DisclosureBlock(entries.isEmpty() ? gapMillis : entries.getFirst().timeMillis());
    if (lastGap != null) {
      block.addGap(lastGap.entries());
    }
    entries.forEach(block::add);
    return block.seal();
  }

  private static Disclosed.Entry sum(Disclosed.Entry earlier, Disclosed.Entry later) {
    return new Disclosed.Entry(
        later.timeMillis(),
        earlier.query() == later.query() ? later.query() : 0,
        earlier.version() == later.version() ? later.version() : 0,
        later.caller(),
        earlier.origin().equals(later.origin()) ? later.origin() : SEVERAL,
        earlier.asker().equals(later.asker()) ? later.asker() : SEVERAL,
        later.relation(),
        earlier.bindings() + later.bindings(),
        earlier.tuples() + later.tuples(),
        earlier.confirmed() + later.confirmed());
  }
}
