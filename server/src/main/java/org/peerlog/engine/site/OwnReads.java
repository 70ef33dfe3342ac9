package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.plan.Plan;
import org.peerlog.store.Page;

/**
 * What an auditor's text reads from the peer that it was sent to, for the disclosure log. Such
 * reads cross no border between peers, and most pass through no table that could count them.
 */
final class OwnReads {
  private final Map<String, Count> counts = new LinkedHashMap<>();
  private final LongSet inboxes = new LongOpenHashSet();

  static final class Count {
    long bindings;
    long tuples;
  }

  /** Counts a lookup if the reader is the auditor's text. Use the page that comes back. */
  Page lookedUp(Plan reader, String relation, Page page) {
    if (!reader.source().isQueryText()) {
      return page;
    }
    Count count = counts.computeIfAbsent(relation, _ -> new Count());
    count.bindings++;
    return counted(page, count);
  }

  /** For a call that was finished on the spot. */
  void called(Plan caller, Plan callee, Page answers) {
    if (!callee.source().isQueryText()) {
      lookedUp(caller, callee.goal().relation(), answers);
    }
  }

  void registered(Plan caller, long inbox) {
    if (caller.source().isQueryText()) {
      inboxes.add(inbox);
    }
  }

  /** Whether these are answers of the peer's own, on their way to the auditor's text. */
  boolean covers(Plan answering, ReturnAddress address) {
    return !answering.source().isQueryText() && inboxes.contains(address.inbox());
  }

  void forEach(BiConsumer<String, Count> action) {
    counts.forEach(action);
  }

  private static Page counted(Page page, Count count) {
    count.tuples += page.rows();
    Supplier<Page> rest = page.rest();
    return rest == null
        ? page
        : new Page(page.cells(), page.rows(), () -> counted(rest.get(), count));
  }
}
