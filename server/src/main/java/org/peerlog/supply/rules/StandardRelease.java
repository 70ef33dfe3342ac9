package org.peerlog.supply.rules;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Relation;

/** Tells from a program's relations whether it is built on the standard rules, and on which. */
public final class StandardRelease {
  /** The relation that holds the units of the lines of {@code bom}. */
  public static final String UNITS = "bom_unit";

  /** The relation that says what the rounded quantities in {@code bom} were divided by. */
  public static final String DIVISORS = "bom_divisor";

  private static final String WAIVER_COLUMNS =
      "[part: text, maker: text, reason: text, by: text, until: date";

  private StandardRelease() {}

  /** A member may have a relation of that name for something else. */
  public static boolean storesUnits(Program program) {
    return declares(program, UNITS, "[assembly: text, part: text, supplier: text, unit: text]");
  }

  /** Whether {@code waived} has the rows of the standard table {@code waiver}, and no others. */
  public static boolean showsJustStoredWaivers(Program program) {
    return program.attachment(PlainWaivers.class, PlainWaivers::new).isSo;
  }

  private record PlainWaivers(boolean isSo) {
    PlainWaivers(Program program) {
      this(
          program.relation("waiver") instanceof Relation stored
              && stored.rules().isEmpty()
              && stored.declaration() instanceof Declaration declared
              && declared.columns().toString().startsWith(WAIVER_COLUMNS)
              && program.relation("waived") instanceof Relation shown
              && shown.declaration() == null
              && shown.rules().size() == 1
              && DatedRules.isStandard(shown.rules().getFirst()));
    }
  }

  /**
   * Whether {@code bom} or {@code outside} rests on another peer, and a query can find a part's
   * suppliers in {@code outside} by the standard {@code uses} and {@code component}.
   */
  public static boolean showsSuppliersThatRestOnOthers(Program program) {
    return program.attachment(RemoteSuppliers.class, RemoteSuppliers::new).isSo;
  }

  private record RemoteSuppliers(boolean isSo) {
    RemoteSuppliers(Program program) {
      this(
          asksOthers(program, List.of("bom", "outside"))
              && Stream.of("uses", "component")
                  .allMatch(name -> EarlierRules.isOfferedAsInThePresent(name, program)));
    }
  }

  private static boolean asksOthers(Program program, List<String> names) {
    Set<String> seen = new HashSet<>();
    List<Atom> atoms = new ArrayList<>();
    UnaryOperator<Atom> noting =
        atom -> {
          atoms.add(atom);
          return atom;
        };
    var reader = new Rewrite(UnaryOperator.identity(), noting, List.of());
    for (Deque<String> next = new ArrayDeque<>(names); next.poll() instanceof String name; ) {
      if (seen.add(name) && program.relation(name) instanceof Relation relation) {
        relation.rules().stream().filter(rule -> !rule.body().isEmpty()).forEach(reader::of);
        if (atoms.stream().anyMatch(atom -> atom.peer() != null)) {
          return true;
        }
        atoms.forEach(atom -> next.add(atom.relation()));
        atoms.clear();
      }
    }
    return false;
  }

  /** Releases before 0.4.0 lack this table, and the others that only the node writes. */
  public static boolean storesStrayBills(Program program) {
    return declares(program, "stray_assembly", "[assembly: text]");
  }

  /** Whether it is the standard rules' {@code bom(part, supplier)}. */
  public static boolean leadsToSuppliers(Index index) {
    return index.columns().indexOf(1) == 0
        && index.columns().indexOf(2) == 1
        && index.relation().equals("bom");
  }

  /** Whether it stores that relation with just those columns, given as {@code [name: type]}. */
  public static boolean declares(Program program, String name, String columns) {
    return program.relation(name) instanceof Relation relation
        && relation.declaration() instanceof Declaration declaration
        && program
            .attachment(ColumnTexts.class, _ -> new ColumnTexts(new ConcurrentHashMap<>()))
            .byRelation
            .computeIfAbsent(name, _ -> declaration.columns().toString())
            .equals(columns);
  }

  /** Each write asks about several. */
  private record ColumnTexts(Map<String, String> byRelation) {}

  public static boolean underlies(Program program) {
    return Stream.of("bom", "certificate", "outside", "component", "evidence")
        .allMatch(name -> program.relation(name) != null);
  }

  /** Whether the program is built on standard rules from before 0.3.0. */
  public static boolean isTooOldForForms(Program program) {
    return program.relation("coming_line") == null
        && program.relation("finding") != null
        && underlies(program);
  }

  /** What the owner of a peer with these rules must be told, if they are outdated. */
  public static Optional<String> warning(Program program) {
    if (!underlies(program)) {
      return Optional.empty();
    }
    if (program.relation("catalogue") != null) {
      return storesStrayBills(program)
          ? Optional.empty()
          : outdated(
              ", so its parts are unknown to recalls and screening, and it keeps no history of"
                  + " revocations");
    }
    boolean isOpen =
        program.relation("uses") instanceof Relation uses && uses.export() instanceof Export.Public;
    return outdated(
        isOpen
            ? ", and let any member that knows one of its parts read the bills that use it"
            : ", and can't answer where-used or portfolio");
  }

  private static Optional<String> outdated(String effect) {
    return Optional.of(
        "its standard rules are outdated%s; `peerlog rules upgrade` installs the new ones, and keeps its own"
            .formatted(effect));
  }
}
