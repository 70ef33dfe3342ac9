package org.peerlog.supply.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.plan.Functions;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * Derives the walks of {@code recalls} and {@code screen}, and the record that each fetches of a
 * lot or a part. A record's second column says what the next six are:
 *
 * <pre>
 * 0  three packs, and the part's basis. A pack that is too large is the number of its rows
 * 1  a row of the first: a line that no input matches, as (part, supplier, maker)
 * 2  of the second: an input, as (part, supplier, maker, lot's key, lot, 1 if it is on the bill)
 * 3  of the third: a notice, as (id, part, maker, lot's key, kind), or else a declaration, as
 *    (maker, value's key, value, until)
 * </pre>
 *
 * <p>The rules are in {@code trace.dl}. A part whose number begins with {@link #GROUP} is no real
 * one, but a group of lines that lots share. A notice for the part {@code GROUP} itself only names
 * a non-member from which the record's part is bought.
 *
 * <p>Invariant: they are exported only to those who may read the part's bill and its evidence. So a
 * member that has narrowed those need do nothing more.
 */
public final class TraceRules {
  public static final String GROUP = "\u001F";

  /** How the tag of a group of lines that have left begins. */
  public static final String CHANGE = GROUP + "0";

  /** In a group's number, it parts the tag from the real number. */
  public static final String END_OF_TAG = "\u001E";

  /** An assembly's lines as the forms read them: (assembly, part, supplier, maker). */
  public static final String BILL_LINE = "form__bill_line";

  /** The members whose lots of a part the peer sells on: (part, member). */
  public static final String SELLER = "form__seller";

  /** The basis of every part whose maker's rules lack the tables. */
  public static final String NOT_UPGRADED = "not upgraded";

  /** The note of such a peer's parts, whose bills are followed but not accounted for. */
  public static final String MUST_UPGRADE = "its maker must run `peerlog rules upgrade`";

  /** The peer's own relations that each exported one shows. */
  private static final Map<String, List<String>> SHOWN =
      Map.of(
          "form__lots", List.of("source", "lot_input"),
          "form__lot", List.of("component", "lot_input", "notice"),
          "form__parts", List.of("source", "lot_input"),
          "form__declared", List.of("component", "lot_input", "declaration"),
          "form__holds", List.of("component", "lot_input"),
          "form__notice", List.of("component", "notice"),
          "form__declaration", List.of("component", "declaration"),
          "form__declares", List.of("component", "declaration"),
          "form__basis", List.of("evidence"));

  /** Those that tell of the starts, and the relation whose export each has. */
  private static final Map<String, String> OF_STARTS =
      Map.of(
          "form__start_maker", "bought_only",
          "form__is_foreign", "bought_only",
          "form__shipped", "shipped",
          "form__is_unrecorded", "shipped");

  private static final List<String> BILLS = List.of("source", "component", "evidence");
  private static final List<String> FOR_DETAILS =
      List.of("bom", "outside", "basis", "bill_changes");

  static final Map<String, List<Integer>> PACK_WIDTHS =
      Map.of("form__lot", List.of(3, 6, 5), "form__declared", List.of(3, 6, 4));

  private static final Map<String, Integer> LOT_COLUMNS =
      Map.of("form__lots", 1, "form__lot", 8, "form__holds", 1, "form__notice", 1);

  private static final String ADDED = "form__own_source";
  private static final List<String> TABLES =
      List.of("lot_input", "lot_spelling", "notice", "declaration");

  /**
   * All that a lot contains directly. {@code Is} is 2 for a line that no input matches, 1 for an
   * input that is on the bill, and 0 for another. Rules share the call only if they use every
   * column.
   */
  private static final String CONTENT =
      "form__content(P, L, C, S, M, K, W, Is), C = C, S = S, M = M, K = K, W = W, Is = Is";

  private static final Program RULES =
      FormRelations.parseForFree(text().replace("CONTENT", CONTENT));

  /** Each is written as an atom, whose last argument is the result. */
  private static final Map<String, Expression.Function> FUNCTIONS =
      Map.of(
          "fold", Expression.Function.FOLD,
          "before", Expression.Function.BEFORE,
          "after", Expression.Function.AFTER);

  /** It holds of a relation that has no rules but the standard ones, and is decided beforehand. */
  private static final String IS_PLAIN = "is_plain";

  private static final List<Rule> WITHOUT_TABLES =
      requireNonNull(
              FormRelations.parseForFree(
                      "form__basis(_P, \"%s\"). .mode form__basis(+, ?).".formatted(NOT_UPGRADED))
                  .relation("form__basis"))
          .rules();

  private TraceRules() {}

  private static String text() {
    try (InputStream in = requireNonNull(TraceRules.class.getResourceAsStream("trace.dl"))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * How a lot or a topic travels between nodes, which is all that release 0.4.0 compares. It has
   * the same {@linkplain org.peerlog.datalog.value.Folding folded key} as the text.
   */
  public static Value keyOf(Value text) {
    Value trimmed = Functions.apply(Expression.Function.TRIM, text, text);
    return Functions.apply(Expression.Function.UPPER, trimmed, trimmed);
  }

  /** The real part that a group's lines are of. Null if the number is not a group's. */
  public static @Nullable Value partOfGroup(Value number) {
    return number instanceof Text && number.toString().startsWith(GROUP)
        ? Functions.apply(Expression.Function.AFTER, number, Value.of(END_OF_TAG))
        : null;
  }

  /**
   * The column of lots in one of the standard indexes, or -1. Stores trust what they have saved, so
   * a change here needs a new {@link org.peerlog.datalog.value.Folding#EDITION}.
   */
  static int foldedColumn(Index index) {
    List<Integer> columns = index.columns();
    return switch (index.relation()) {
      case "lot_input" -> begins(columns, 2, 3, 4) ? 4 : begins(columns, 0, 1) ? 1 : -1;
      case "shipment" -> begins(columns, 0, 1) ? 1 : -1;
      case "notice" -> begins(columns, 1, 2, 0, 3) ? 3 : -1;
      default -> -1;
    };
  }

  private static boolean begins(List<Integer> columns, Integer... first) {
    return Collections.indexOfSubList(columns, List.of(first)) == 0;
  }

  /** The peer's own relations that one of these shows. Null if it is not exported. */
  static @Nullable List<String> shownBy(String name) {
    return OF_STARTS.get(name) instanceof String written ? List.of(written) : SHOWN.get(name);
  }

  /** Null unless it is exported to other members. */
  static @Nullable List<String> neededExports(String name) {
    return SHOWN.get(name) instanceof List<String> shown
        ? Stream.concat(shown.stream().limit(1), BILLS.stream()).distinct().toList()
        : null;
  }

  /** The column in which a caller names a lot, or -1. */
  public static int lotColumn(String relation) {
    return LOT_COLUMNS.getOrDefault(relation, -1);
  }

  /** Whether the rules have the tables of recalls and screening, and all that those need. */
  public static boolean areIn(Program program) {
    return program.attachment(Tables.class, _ -> new Tables(findTables(program))).areThere;
  }

  /** Whether a bill may have other lines than the stored rows of {@code bom}. */
  public static boolean hasOwnRulesForLines(Program program) {
    if (!areIn(program)) {
      return false;
    }
    var standard = new DatedRules(program);
    return !requireNonNull(program.relation("bom")).rules().isEmpty()
        || !standard.hasOnlyStandardRules("component")
        || !standard.hasOnlyStandardRules("source");
  }

  /**
   * The member's own for {@code bom} and {@code source}, and all for a changed {@code component}.
   */
  public static List<Rule> ownRulesForLines(Program program) {
    var standard = new DatedRules(program);
    List<Rule> own = new ArrayList<>(requireNonNull(program.relation("bom")).rules());
    own.addAll(requireNonNull(program.callable(ADDED)).rules());
    if (!standard.hasOnlyStandardRules("component")) {
      own.addAll(requireNonNull(program.relation("component")).rules());
    }
    return own;
  }

  private record Tables(boolean areThere) {}

  private static boolean findTables(Program program) {
    return TABLES.stream()
            .allMatch(
                table ->
                    StandardRelease.declares(
                        program,
                        table,
                        requireNonNull(stub(table).declaration()).columns().toString()))
        && Stream.concat(BILLS.stream(), FOR_DETAILS.stream()).allMatch(name -> has(program, name));
  }

  static boolean derives(String name) {
    return FormRelations.mayHave(name) && RULES.relation(name) != null;
  }

  static int mostRelations() {
    return RULES.relations().size();
  }

  /** None if the peer has no standard bills. */
  static List<Relation> of(Program program) {
    List<Relation> derived = new ArrayList<>();
    if (!BILLS.stream().allMatch(name -> has(program, name))) {
      return derived;
    }
    Export export = narrowestExport(program);
    boolean hasTables = areIn(program);
    var standard = new DatedRules(program);
    Predicate<String> isPlain =
        name ->
            program.relation(name) instanceof Relation own
                && (own.rules().isEmpty() || standard.hasOnlyStandardRules(name));
    for (Relation each : RULES.relations()) {
      if (each.declaration() == null) {
        derived.add(
            new Relation(
                each.name(),
                each.arity(),
                null,
                rulesOf(each, program, hasTables, isPlain),
                SHOWN.containsKey(each.name()) ? export : ownExport(each.name(), program),
                each.modes()));
      }
    }
    return derived;
  }

  /** Without the tables, the walk still follows the bills, so that deeper makers are heard. */
  private static List<Rule> rulesOf(
      Relation derived, Program program, boolean hasTables, Predicate<String> isPlain) {
    if (derived.name().equals(ADDED)
        && program.relation("source") instanceof Relation source
        && source.declaration() == null) {
      return AddedSources.rules(source, ADDED);
    }
    if (!hasTables && derived.name().equals("form__basis")) {
      return WITHOUT_TABLES;
    }
    Predicate<String> isReadable =
        name ->
            derives(name)
                || FUNCTIONS.containsKey(name)
                || name.equals(IS_PLAIN)
                || (hasTables ? has(program, name) : BILLS.contains(name));
    return derived.rules().stream()
        .filter(rule -> rule.body().stream().allMatch(literal -> applies(literal, isPlain)))
        .filter(
            rule ->
                rule.body().stream()
                    .flatMap(Literal::atoms)
                    .map(Literal.Atom::relation)
                    .allMatch(isReadable))
        .map(rule -> new Rule(rule.head(), meaning(rule.body())))
        .toList();
  }

  private static boolean applies(Literal literal, Predicate<String> isPlain) {
    return !(plainRelation(literal) instanceof String name)
        || isPlain.test(name) == (literal instanceof Literal.Atom);
  }

  private static @Nullable String plainRelation(Literal literal) {
    return literal.atoms().findFirst().orElse(null) instanceof Literal.Atom atom
            && atom.relation().equals(IS_PLAIN)
        ? ((Term.Constant) atom.arguments().getFirst()).value().toString()
        : null;
  }

  private static List<Literal> meaning(List<Literal> body) {
    return body.stream()
        .filter(literal -> plainRelation(literal) == null)
        .map(TraceRules::meaning)
        .toList();
  }

  /** Each {@code max} stands for the packing fold, as in {@link DossierRules}. */
  private static Literal meaning(Literal literal) {
    return switch (literal) {
      case Literal.Atom(var name, var _, var terms, var span) when FUNCTIONS.containsKey(name) ->
          new Literal.Comparison(
              Literal.Comparison.Operator.EQUAL,
              terms.getLast(),
              new Expression.Call(
                  requireNonNull(FUNCTIONS.get(name)),
                  List.copyOf(terms.subList(0, terms.size() - 1)),
                  span),
              span);
      case Literal.Aggregate(var result, var fold, var terms, var body, var groups, var span) ->
          new Literal.Aggregate(
              result,
              fold == Literal.Aggregate.Fold.MAX ? Literal.Aggregate.Fold.PACK : fold,
              terms,
              meaning(body),
              groups,
              span);
      default -> literal;
    };
  }

  private static Export ownExport(String name, Program program) {
    return OF_STARTS.get(name) instanceof String written
            && program.relation(written) instanceof Relation own
        ? own.export()
        : new Export.Private();
  }

  private static Export narrowestExport(Program program) {
    Export narrowest = new Export.Public();
    for (String name : BILLS) {
      Relation shown = requireNonNull(program.relation(name));
      if (!shown.modes().accept(column -> column == 0)) {
        return new Export.Private();
      }
      narrowest = narrowest.intersection(shown.export());
    }
    return narrowest;
  }

  private static boolean has(Program program, String name) {
    return program.relation(name) instanceof Relation own && own.arity() == stub(name).arity();
  }

  private static Relation stub(String name) {
    return requireNonNull(RULES.relation(name));
  }
}
