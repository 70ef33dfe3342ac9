package org.peerlog.supply.install;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Write;
import org.peerlog.supply.rules.StandardRelease;

/**
 * Invariant: no install lets more be read, and the standard rules never take the place of a
 * member's own, unless the owner has allowed just that.
 */
public record InstallGuard(boolean mayWiden, boolean mayDiscardOwnRules) implements Write.Guard {
  private static final int MOST_NAMED = 8;

  /**
   * @throws InvalidException if the change is not allowed. It names the relations.
   */
  @Override
  public void check(Program installed, Program next, BooleanSupplier hasFacts) {
    if (!mayWiden) {
      refuse(
          Widening.between(installed.asWritten(), next.asWritten()),
          "widens_exports",
          "these rules would let more be read of %s, by a wider export, a looser mode, or a rule"
              + " that shows more of what their readers can't read",
          "--widen, or ?widen=true");
    }
    // A peer with no facts that is opened on purpose is being set up anew.
    if (!mayDiscardOwnRules && (!mayWiden || hasFacts.getAsBoolean())) {
      refuse(
          ownChangesUndone(installed, next),
          "discards_own_rules",
          "these rules add nothing to the standard ones, and would undo your own changes to %s",
          "--discard-own-rules, or ?discard_own_rules=true");
    }
  }

  /** A program with statements of its own is the member's new word on those. */
  private static List<String> ownChangesUndone(Program installed, Program next) {
    if (installed.relations().isEmpty() || !StandardRelease.underlies(next)) {
      return List.of();
    }
    var after = new ProgramText(next.source());
    if (after.notIn(after.nearestRelease()).findAny().isPresent()) {
      return List.of();
    }
    var before = new ProgramText(installed.source());
    ProgramText base =
        before.isBuiltOnStandardRules() ? before.nearestRelease() : new ProgramText("");
    return Stream.concat(
            before.notIn(base).filter(added -> !after.has(added)),
            base.notIn(before).filter(after::has))
        .flatMap(statement -> statement.relations().stream())
        .distinct()
        .toList();
  }

  private static void refuse(List<String> relations, String code, String problem, String flag) {
    if (!relations.isEmpty()) {
      String names = relations.stream().limit(MOST_NAMED).collect(joining(", "));
      throw new InvalidException(
          new Diagnostic(
              code,
              null,
              problem.replace("%s", names + (relations.size() > MOST_NAMED ? " and others" : "")),
              "if you mean that, give %s over HTTP. To take newer standard rules and keep your own rules and exports, run `peerlog rules upgrade`"
                  .formatted(flag)));
    }
  }
}
