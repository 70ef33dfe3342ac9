package org.peerlog.store.entry;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.peerlog.language.Program;

/**
 * Gives peers whose rules are the same text the same {@link Program}, and so the same plans, which
 * then stay in the processor's cache.
 */
public final class Programs {
  private static final Cache<String, Program> IN_USE =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private Programs() {}

  public static Program parse(String source) {
    if (IN_USE.getIfPresent(source) instanceof Program known) {
      return known;
    }
    Program parsed = Program.parse(source); // Outside the cache's lock, since it spends fuel.
    return IN_USE.get(source, _ -> parsed);
  }
}
