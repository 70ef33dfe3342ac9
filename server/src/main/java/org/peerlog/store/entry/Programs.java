package org.peerlog.store.entry;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import org.peerlog.language.Program;
import org.peerlog.language.parser.Edition;

/**
 * Gives peers whose rules are the same text the same {@link Program}, and so the same plans, which
 * then stay in the processor's cache.
 */
public final class Programs {
  private record Source(String text, Edition edition) {}

  private static final LoadingCache<Source, Program> IN_USE =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(source -> Program.parse(source.text(), source.edition()));

  private Programs() {}

  /** Reads rules that are being installed now. */
  public static Program parse(String source) {
    return parse(source, Edition.CURRENT);
  }

  public static Program parse(String source, Edition edition) {
    return IN_USE.get(new Source(source, edition));
  }
}
