package org.peerlog.store.entry;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import org.peerlog.language.Program;

/**
 * Gives peers whose rules are the same text the same {@link Program}, and so the same plans, which
 * then stay in the processor's cache.
 */
public final class Programs {
  private static final LoadingCache<String, Program> IN_USE =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build(Program::parse);

  private Programs() {}

  public static Program parse(String source) {
    return IN_USE.get(source);
  }
}
