package org.peerlog.datalog.store.entry;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.atomic.AtomicLong;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.Fuel;

/**
 * Gives peers whose rules are the same text the same {@link Program}, and so the same plans, which
 * then stay in the processor's cache.
 */
public final class Programs {
  /**
   * For rules from another node. It is twice what an owner may install, so that rules which one
   * release has accepted are not refused by another that counts their memory more closely.
   */
  private static final long MOST_BYTES = 16 << 20;

  private static final Cache<String, Program> IN_USE =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private Programs() {}

  public static Program parse(String source) {
    if (IN_USE.getIfPresent(source) instanceof Program known) {
      return known;
    }
    var kept = new AtomicLong();
    Fuel.Payer limit =
        (_, bytes) -> {
          if (kept.addAndGet(bytes) > MOST_BYTES) {
            throw new InvalidException(
                new Diagnostic(
                    "too_large",
                    null,
                    "once read, the rules would take over %d MiB".formatted(MOST_BYTES >> 20),
                    "keep facts in a declared relation"));
          }
        };
    // Outside the cache's lock, since it spends fuel.
    Program parsed = Fuel.observedBy(limit, () -> Program.parse(source));
    return IN_USE.get(source, _ -> parsed);
  }
}
