package org.peerlog.language;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Modes;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.error.Diagnostic;
import org.peerlog.language.error.InvalidException;

/**
 * Whether new rules may let in calls that the installed ones refuse: by exporting one of their
 * relations to more peers, or by asking less of its callers.
 */
public enum Widening {
  ALLOWED,
  REFUSED,

  /**
   * For a client that does not say. At a peer with facts, a list of readers may not grow or be
   * opened to all, and a program that is built on the standard rules may not be widened in any way.
   */
  GUARDED;

  private static final int MOST_NAMED = 8;

  /**
   * @throws InvalidException if the change is not allowed. It names the relations.
   */
  public void check(Program installed, Program next, BooleanSupplier hasFacts) {
    if (this == ALLOWED) {
      return;
    }
    boolean isStrict = this == REFUSED || StandardRelease.underlies(installed);
    List<String> widened =
        installed.relations().stream()
            .filter(
                was ->
                    next.relation(was.name()) instanceof Relation now
                        && (isStrict ? isWider(was, now) : isOpened(was, now)))
            .map(Relation::name)
            .toList();
    if (!widened.isEmpty() && (this == REFUSED || hasFacts.getAsBoolean())) {
      String names = widened.stream().limit(MOST_NAMED).collect(joining(", "));
      throw new InvalidException(
          new Diagnostic(
              "widens_exports",
              null,
              "these rules would let more be read of %s%s, by a wider export or a looser mode"
                  .formatted(names, widened.size() > MOST_NAMED ? " and others" : ""),
              "if you mean that, install them with --widen, or ?widen=true over HTTP. To take newer"
                  + " standard rules and keep your exports, run `peerlog rules upgrade`"));
    }
  }

  private static boolean isOpened(Relation was, Relation now) {
    return was.export() instanceof Export.To
        && now.export().includes(was.export())
        && !was.export().includes(now.export());
  }

  private static boolean isWider(Relation was, Relation now) {
    return !was.export().includes(now.export())
        || (!(now.export() instanceof Export.Private) && isLooser(was.modes(), now.modes()));
  }

  private static boolean isLooser(Modes was, Modes now) {
    return now.alternatives().stream()
        .anyMatch(mode -> !was.accept(column -> (mode >>> column & 1) != 0));
  }
}
