package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.MemberNames;

/**
 * One of a node's saved queries, with a value for each parameter. docs/console.md describes the
 * fields of a saved query. Each value becomes a constant, so none can change the query's shape.
 */
public final class Form {
  private static final Pattern STRING_COMMENT_OR_PARAMETER =
      Pattern.compile("(?d)\"(?:[^\"\\\\]|\\\\.)*+\"|%.*|\\$(\\w+)");

  private static final Pattern STRING_COMMENT_BRACE_OR_VARIABLE =
      Pattern.compile("(?d)\"(?:[^\"\\\\]|\\\\.)*+\"|%.*|[{}]|\\b([A-Z]\\w*)");

  /** A string, a comment, a local relation's name, another word or number, or one other sign. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?d)\"(?:[^\"\\\\]|\\\\.)*+\"|%.*|([a-z]\\w*+)(?=\\s*\\()|\\d+\\.\\d+|@?\\w+|\\S");

  private static final Pattern SUFFIX = Pattern.compile("\\.(query|edges)$");
  private static final Pattern AROUND_BODY = Pattern.compile("(?md)^\\?-|\\.\\z");

  private final String name;
  private final JsonNode saved;
  private final Map<String, Value> values;
  private final Directory members;
  private final MemberNames isMember;
  private final String template;

  /** The name of its first text parameter, if it has one. */
  private final @Nullable String subject;

  private final @Nullable EvidenceQuery evidence;

  /** See {@link #shapeFor}. */
  private final String shape;

  private final String shapeWithoutWaivers;

  /**
   * @param name a saved query's id. With {@code .query} after it, the form is that query as it is
   *     written, and with {@code .edges} it is the query for the links of its picture.
   * @throws IllegalArgumentException if there is no such form, or the values don't fit it
   */
  public Form(JsonNode savedQueries, String name, Map<String, Value> values, Directory members) {
    this.name = name;
    this.values = values;
    this.members = members;
    isMember = new MemberNames(members);
    String id = SUFFIX.matcher(name).replaceFirst("");
    saved =
        savedQueries
            .path("queries")
            .valueStream()
            .filter(each -> each.path("id").asText().equals(id))
            .findFirst()
            .orElseThrow(() -> invalid("is not among this node's saved queries"));
    if (!values.keySet().containsAll(saved.path("parameters").findValuesAsText("name"))
        || values.size() != saved.path("parameters").size()) {
      throw invalid("takes the parameters " + saved.path("parameters").findValuesAsText("name"));
    }
    values.keySet().forEach(this::value); // Checks those that the query does not use.
    template = saved.at(name.equals(id + ".edges") ? "/picture/edges" : "/query").asText();
    subject =
        saved.path("parameters").findValuesAsText("name").stream()
            .filter(each -> value(each) instanceof Text)
            .findFirst()
            .orElse(null);
    evidence = has("judge") ? evidenceQuery(filled(this::constantOf)) : null;
    UnaryOperator<String> term = each -> each.equals(subject) ? Query.SUBJECT : constantOf(each);
    shape = text(Waivers.COLUMNS, term);
    shapeWithoutWaivers = evidence == null ? shape : text(0, term);
  }

  private Form(Form like, Map<String, Value> values) {
    this.values = values;
    name = like.name;
    saved = like.saved;
    members = like.members;
    isMember = like.isMember;
    template = like.template;
    subject = like.subject;
    shape = like.shape;
    shapeWithoutWaivers = like.shapeWithoutWaivers;
    evidence = like.evidence == null ? null : evidenceQuery(filled(this::constantOf));
  }

  /**
   * This form with those values, without writing its text again. Null if more than its subject
   * differs.
   */
  public @Nullable Form withSubjectOf(Map<String, Value> others, Directory directory) {
    if (!directory.equals(members) || !others.keySet().equals(values.keySet())) {
      return null;
    }
    for (Map.Entry<String, Value> each : others.entrySet()) {
      if (!each.getKey().equals(subject) && !each.getValue().equals(values.get(each.getKey()))) {
        return null;
      }
    }
    return new Form(this, others);
  }

  public String name() {
    return name;
  }

  /** What the engine is asked at a peer with the standard rules. */
  public String query() {
    return text(Waivers.COLUMNS, this::constantOf);
  }

  /** What the engine is asked at a peer with these rules. */
  public String queryFor(Program program) {
    return withFreeNames(
        text(waiverColumns(program), this::constantOf), taken -> program.relation(taken) != null);
  }

  /** As {@link #queryFor}, for some of the products of a form that {@link #isPortfolio}. */
  public String sliceFor(Program program, ProductRange range) {
    String text = requireNonNull(evidence).within(range).text(waiverColumns(program), "", false);
    return withFreeNames(text, taken -> program.relation(taken) != null);
  }

  public boolean isPortfolio() {
    return evidence != null && evidence.roots() != null && !has("recall");
  }

  /** As {@link #queryFor}, but the same for every subject, and before {@link #withFreeNames}. */
  public String shapeFor(Program program) {
    return switch (waiverColumns(program)) {
      case Waivers.COLUMNS -> shape;
      case 0 -> shapeWithoutWaivers;
      default ->
          text(
              Waivers.COLUMNS_WITHOUT_SCOPE,
              each -> each.equals(subject) ? Query.SUBJECT : constantOf(each));
    };
  }

  public @Nullable Text subject() {
    return subject == null ? null : (Text) value(subject);
  }

  private static int waiverColumns(Program program) {
    return program.relation("waived") instanceof Relation waived
            && (waived.arity() == Waivers.COLUMNS
                || waived.arity() == Waivers.COLUMNS_WITHOUT_SCOPE)
            && !(waived.export() instanceof Export.Private)
        ? waived.arity()
        : 0;
  }

  /**
   * @param term what stands for each parameter
   */
  private String text(int waiverColumns, UnaryOperator<String> term) {
    if (has("judge")) {
      String root = saved.at("/judge/root").textValue();
      return evidenceQuery(filled(term))
          .text(waiverColumns, root == null ? "" : term.apply(root), has("recall"));
    }
    return has("totals") ? totalsQuery(term) : filled(term);
  }

  /**
   * Renames those of a form's rules whose names are taken at the peer, since its asker did not
   * choose them.
   */
  public static String withFreeNames(String query, Predicate<String> isTaken) {
    Set<String> clashing = new HashSet<>();
    boolean beginsClause = true;
    for (Matcher found = TOKEN.matcher(query); found.find(); ) {
      if (beginsClause && found.group(1) instanceof String head && isTaken.test(head)) {
        clashing.add(head);
      }
      beginsClause = found.group().equals(".") || (beginsClause && found.group().startsWith("%"));
    }
    return prefixed("form__own_", clashing::contains, query);
  }

  /** Puts the prefix before the names of some local relations. */
  static String prefixed(String prefix, Predicate<String> isChosen, String text) {
    return TOKEN
        .matcher(text)
        .replaceAll(
            found ->
                isChosen.test(found.group(1))
                    ? prefix + "$0"
                    : Matcher.quoteReplacement(found.group()));
  }

  /** Gives some variables other names. */
  static String renamed(Map<String, String> names, String text) {
    return STRING_COMMENT_BRACE_OR_VARIABLE
        .matcher(text)
        .replaceAll(
            found -> Matcher.quoteReplacement(names.getOrDefault(found.group(), found.group())));
  }

  /** Null if the form's rows are those of its query. */
  public @Nullable Summary summary(Text origin, Date today, MemoryAccount memory) {
    if (evidence == null) {
      return has("totals")
          ? new QuantityTotals(
              value(saved.at("/totals/root").asText()), origin, walksBills(), isMember, memory)
          : null;
    }
    var judgement = new Judgement(evidence, origin, today, isMember, memory);
    if (has("recall")) {
      Value part = value(saved.at("/recall/part").asText());
      return new WhereUsed(judgement, part, value(saved.at("/recall/maker").asText()), memory);
    }
    return evidence.roots() == null
        ? new Audit(judgement, memory)
        : new Portfolio(judgement, memory);
  }

  private boolean walksBills() {
    return saved.at("/totals/walk").asBoolean();
  }

  private boolean has(String field) {
    return saved.has(field) && saved.path("id").asText().equals(name);
  }

  /** A query's rules, and then its body. */
  private List<String> halves(String filled) {
    // The first `?-` that begins a line. A constant can't hold one, since it holds no line feed.
    List<String> halves = List.of(AROUND_BODY.split(filled.strip(), 3));
    if (halves.size() != 3) {
      throw invalid("must have a query that ends with a line `?- body.`");
    }
    return halves;
  }

  private String totalsQuery(UnaryOperator<String> term) {
    String root = term.apply(saved.at("/totals/root").asText());
    if (walksBills()) {
      return TotalsQuery.ofWalk(root);
    }
    List<String> halves = halves(filled(term));
    List<String> columns = columnsOf(halves.get(1));
    if (columns.size() < 5) {
      throw invalid("must have a query whose rows are lines of bills");
    }
    return halves.get(0) + TotalsQuery.ofLines(halves.get(1), columns, root);
  }

  /** A body's variables in order of first appearance, without those that belong to an aggregate. */
  private static List<String> columnsOf(String body) {
    Map<String, Boolean> isColumn = new LinkedHashMap<>();
    boolean inBraces = false;
    for (Matcher found = STRING_COMMENT_BRACE_OR_VARIABLE.matcher(body); found.find(); ) {
      if (found.group(1) != null) {
        isColumn.merge(found.group(1), !inBraces, Boolean::logicalOr);
      }
      inBraces = found.group().equals("{") || (inBraces && !found.group().equals("}"));
    }
    isColumn.values().removeIf(each -> !each);
    return List.copyOf(isColumn.keySet());
  }

  private EvidenceQuery evidenceQuery(String filled) {
    List<String> halves = halves(filled);
    JsonNode judge = saved.path("judge");
    return new EvidenceQuery(
        halves.get(0),
        halves.get(1),
        judge.path("part").asText(),
        judge.path("maker").asText(),
        judge.has("root") ? value(judge.path("root").asText()) : null,
        judge.path("roots").textValue(),
        saved.at("/recall/covers").textValue(),
        judge.has("days") ? days(judge.path("days").asText()) : null);
  }

  private String filled(UnaryOperator<String> term) {
    return STRING_COMMENT_OR_PARAMETER
        .matcher(template)
        .replaceAll(found -> Matcher.quoteReplacement(replacement(found.group(), term)));
  }

  private String replacement(String token, UnaryOperator<String> term) {
    if (token.equals("$members")) {
      return members.peers().stream()
          .map(peer -> "is_member(" + constant(peer.name()) + ").")
          .collect(joining(" "));
    }
    return token.startsWith("$") ? term.apply(token.substring(1)) : token;
  }

  private String constantOf(String parameter) {
    return constant(value(parameter));
  }

  private Value value(String parameter) {
    for (JsonNode declared : saved.path("parameters")) {
      if (declared.path("name").asText().equals(parameter)) {
        return declared.path("type").asText().equals("int")
            ? Value.of(whole(parameter))
            : Value.of(String.valueOf(values.get(parameter)));
      }
    }
    throw invalid("has no parameter " + parameter);
  }

  private long days(String parameter) {
    if (whole(parameter) < 0) {
      throw invalid("needs 0 or more for " + parameter);
    }
    return whole(parameter);
  }

  private long whole(String parameter) {
    if (Numeric.parse(String.valueOf(values.get(parameter))) instanceof Int number) {
      return number.value();
    }
    throw invalid("needs a whole number for " + parameter);
  }

  /** The value as it is written in a query. */
  static String constant(Value value) {
    return value instanceof Text ? TextNode.valueOf(value.toString()).toString() : value.toString();
  }

  private IllegalArgumentException invalid(String problem) {
    return new IllegalArgumentException("the form `%.80s` %s".formatted(name, problem));
  }
}
