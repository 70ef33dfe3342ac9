package org.peerlog.language;

import java.util.Optional;
import java.util.stream.Stream;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Relation;

/** Tells from a program's relations whether it is built on the standard rules, and on which. */
public final class StandardRelease {
  private StandardRelease() {}

  static boolean underlies(Program program) {
    return Stream.of("bom", "certificate", "outside", "component", "evidence")
        .allMatch(name -> program.relation(name) != null);
  }

  /** What the owner of a peer with these rules must be told, if they are outdated. */
  public static Optional<String> warning(Program program) {
    if (!underlies(program) || program.relation("catalogue") != null) {
      return Optional.empty();
    }
    boolean isOpen =
        program.relation("uses") instanceof Relation uses && uses.export() instanceof Export.Public;
    return Optional.of(
        "its standard rules are outdated%s; `peerlog rules upgrade` installs the new ones, and keeps its own"
            .formatted(
                isOpen
                    ? ", and let any member that knows one of its parts read the bills that use it"
                    : ", and can't answer where-used or portfolio"));
  }
}
