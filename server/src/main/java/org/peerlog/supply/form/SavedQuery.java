package org.peerlog.supply.form;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.MemberNames;

/**
 * One entry of {@code saved-queries.json}, with a value for each parameter. Each value becomes a
 * constant, so none can change the query's shape. Whatever does not fit throws an {@link
 * IllegalArgumentException} that names the form.
 */
public final class SavedQuery {
  private static final Pattern STRING_COMMENT_OR_PARAMETER =
      Pattern.compile("(?d)\"(?:[^\"\\\\]|\\\\.)*+\"|%.*|\\$(\\w+)");

  private static final Pattern SUFFIX = Pattern.compile("\\.(query|edges|findings)$");
  private static final Pattern AROUND_BODY = Pattern.compile("(?md)^\\?-|\\.\\z");

  private final JsonNode savedQueries;
  private final String name;
  private final JsonNode fields;
  private final Map<String, Value> values;
  private final Directory members;
  private final MemberNames isMember;
  private final @Nullable OriginFacts originFacts;
  private final @Nullable StoredWaivers storedWaivers;

  /** The name of its first text parameter, if it has one. */
  private final @Nullable String subject;

  /** By how many columns the origin's waivers have. Those for other subjects share it. */
  private final Map<Integer, String> shapes;

  SavedQuery(JsonNode savedQueries, String name, Map<String, Value> values, Directory members) {
    this.savedQueries = savedQueries;
    this.name = name;
    this.values = values;
    this.members = members;
    isMember = new MemberNames(members);
    originFacts = null;
    storedWaivers = null;
    shapes = new ConcurrentHashMap<>();
    String id = SUFFIX.matcher(name).replaceFirst("");
    fields =
        savedQueries
            .path("queries")
            .valueStream()
            .filter(each -> each.path("id").asText().equals(id))
            .findFirst()
            .orElseThrow(() -> invalid("is not among this node's saved queries"));
    List<String> parameters = fields.path("parameters").findValuesAsText("name");
    boolean lacksOne =
        fields
            .path("parameters")
            .valueStream()
            .anyMatch(
                each ->
                    !gives(each.path("name").asText())
                        && !(has("trace") && each.path("optional").asBoolean()));
    if (lacksOne || !parameters.containsAll(values.keySet())) {
      throw invalid("takes the parameters " + parameters);
    }
    values.keySet().forEach(this::value); // Checks those that the query does not use.
    subject =
        parameters.stream().filter(each -> value(each) instanceof Text).findFirst().orElse(null);
  }

  private SavedQuery(
      SavedQuery like,
      Map<String, Value> values,
      @Nullable OriginFacts originFacts,
      @Nullable StoredWaivers storedWaivers) {
    this.originFacts = originFacts;
    this.storedWaivers = storedWaivers;
    this.values = values;
    savedQueries = like.savedQueries;
    name = like.name;
    fields = like.fields;
    members = like.members;
    isMember = like.isMember;
    subject = like.subject;
    shapes = like.shapes;
  }

  /** Null if more than its subject differs. */
  @Nullable SavedQuery withSubjectOf(Map<String, Value> others, Directory directory) {
    if (!directory.equals(members) || !others.keySet().equals(values.keySet())) {
      return null;
    }
    for (Map.Entry<String, Value> each : others.entrySet()) {
      if (!each.getKey().equals(subject) && !each.getValue().equals(values.get(each.getKey()))) {
        return null;
      }
    }
    return new SavedQuery(this, others, null, null);
  }

  SavedQuery amongFirst(long admitted) {
    if (admitted > members.admitted()) {
      throw invalid(
          "can't be asked with `admitted` at %d: this node has not heard of the last of those members"
              .formatted(admitted));
    }
    return new SavedQuery(savedQueries, name, values, members.withAdmitted((int) admitted));
  }

  SavedQuery with(OriginFacts facts, @Nullable StoredWaivers waivers) {
    return new SavedQuery(this, values, facts, waivers);
  }

  /** Null until the form is given to one answer. */
  @Nullable OriginFacts originFacts() {
    return originFacts;
  }

  @Nullable StoredWaivers storedWaivers() {
    return storedWaivers;
  }

  /** How many columns the waivers have that the query must fetch, or 0 for none. */
  int waiverColumnsIn(Program program) {
    return storedWaivers == null || !storedWaivers.isUsed() ? Waivers.columnsIn(program) : 0;
  }

  String name() {
    return name;
  }

  /** What the name has after the saved query's id, such as {@code .edges}. It may be empty. */
  String suffix() {
    return name.substring(fields.path("id").asText().length());
  }

  /** The field at that JSON pointer. */
  JsonNode at(String pointer) {
    return fields.at(pointer);
  }

  boolean has(String field) {
    return fields.has(field);
  }

  boolean gives(String parameter) {
    return values.containsKey(parameter);
  }

  Directory members() {
    return members;
  }

  MemberNames isMember() {
    return isMember;
  }

  @Nullable Text subject() {
    return subject == null ? null : (Text) value(subject);
  }

  /**
   * @param write is given what stands for each parameter, and is called only the first time
   */
  String shape(int waiverColumns, Function<UnaryOperator<String>, String> write) {
    return shapes.computeIfAbsent(
        waiverColumns,
        _ -> write.apply(each -> each.equals(subject) ? Query.SUBJECT : constantOf(each)));
  }

  /**
   * @param term what stands for each parameter
   */
  String filled(UnaryOperator<String> term) {
    JsonNode template =
        suffix().equals(".edges") ? fields.path("picture").path("edges") : fields.path("query");
    return STRING_COMMENT_OR_PARAMETER
        .matcher(template.asText())
        .replaceAll(found -> Matcher.quoteReplacement(replacement(found.group(), term)));
  }

  /** The filled query's rules, and then its body. */
  List<String> halves(UnaryOperator<String> term) {
    // The first `?-` that begins a line. A constant can't hold one, since it holds no line feed.
    List<String> halves = List.of(AROUND_BODY.split(filled(term).strip(), 3));
    if (halves.size() != 3) {
      throw invalid("must have a query that ends with a line `?- body.`");
    }
    return halves;
  }

  private String replacement(String token, UnaryOperator<String> term) {
    if (token.equals("$members")) {
      return members.peers().stream()
          .map(peer -> "is_member(" + QueryText.constant(peer.name()) + ").")
          .collect(joining(" "));
    }
    return token.startsWith("$") ? term.apply(token.substring(1)) : token;
  }

  String constantOf(String parameter) {
    return QueryText.constant(value(parameter));
  }

  Value value(String parameter) {
    for (JsonNode declared : fields.path("parameters")) {
      if (declared.path("name").asText().equals(parameter)) {
        return declared.path("type").asText().equals("int")
            ? Value.of(whole(parameter))
            : Value.of(String.valueOf(values.get(parameter)));
      }
    }
    throw invalid("has no parameter " + parameter);
  }

  long days(String parameter) {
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

  IllegalArgumentException invalid(String problem) {
    return new IllegalArgumentException("the form `%.80s` %s".formatted(name, problem));
  }
}
