package org.peerlog.server.http.format;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Form;

/**
 * The body of a request that holds a query.
 *
 * @param form null unless the body names one in place of a query. The query is then the form's.
 * @param parameters the value of each {@code $name} in the query
 * @param epochs those that some of the versions in {@code asOf} must have
 * @param notBefore a time for some of the peers in {@code asOf}, in milliseconds since 1970
 * @param today the date that the body gives, or else the date in UTC on which it was read
 * @param fresh whether it may use nothing that the origin has kept
 * @param profile whether the verdict should say what each peer did
 * @param toSign null unless the answer is to be signed
 * @param row the one to prove
 */
public record QueryRequest(
    String query,
    @Nullable Form form,
    Map<String, Value> parameters,
    Duration deadline,
    Map<String, Long> asOf,
    Map<String, Long> epochs,
    Map<String, Long> notBefore,
    Date today,
    boolean fresh,
    boolean profile,
    @Nullable AsWritten toSign,
    Value @Nullable [] row) {
  /** The question as the body has it. For a form, the query is empty. */
  public record AsWritten(String query, @Nullable String form, Map<String, Value> parameters) {}

  private static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(30);
  private static final Duration MAX_DEADLINE = Duration.ofDays(1);
  private static final String EXAMPLE =
      "{\"query\": \"?- part(P).\", \"deadline_ms\": 10000, \"as_of\": {\"acme\": 7}}";

  /** A form's text is written only when it is needed. */
  @Override
  public String query() {
    return form == null ? query : form.query();
  }

  public Map<Question.Version, Long> epochsByVersion() {
    Map<Question.Version, Long> byVersion = new HashMap<>();
    asOf.forEach(
        (peer, version) -> {
          if (epochs.get(peer) instanceof Long epoch) {
            byVersion.put(new Question.Version(peer, version), epoch);
          }
        });
    return byVersion;
  }

  public QueryRequest with(Form other) {
    return new QueryRequest(
        query,
        other,
        parameters,
        deadline,
        asOf,
        epochs,
        notBefore,
        today,
        fresh,
        profile,
        toSign,
        row);
  }

  /** The text to ask at a peer with these rules. */
  public String queryFor(Program program) {
    return form == null ? query : form.queryFor(program);
  }

  public static QueryRequest read(byte[] body, BiFunction<String, Map<String, Value>, Form> forms) {
    return JsonInput.read(body, EXAMPLE, in -> read(in, forms));
  }

  private static QueryRequest read(JsonInput in, BiFunction<String, Map<String, Value>, Form> forms)
      throws IOException {
    String query = null;
    String formName = null;
    Map<String, Value> parameters = Map.of();
    Duration deadline = DEFAULT_DEADLINE;
    Map<String, Long> asOf = Map.of();
    Map<String, Long> epochs = Map.of();
    Map<String, Long> notBefore = Map.of();
    Date today = Date.of(LocalDate.now(ZoneOffset.UTC));
    Long admitted = null;
    boolean fresh = false;
    boolean profile = false;
    boolean sign = false;
    Value[] row = null;
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "query" -> query = in.text();
        case "form" -> formName = in.text();
        case "parameters" -> parameters = parameters(in);
        case "deadline_ms" -> deadline = Duration.ofMillis(in.number(1, MAX_DEADLINE.toMillis()));
        case "as_of" -> asOf = versions(in);
        case "epochs" -> epochs = epochs(in);
        case "not_before_ms" -> notBefore = versions(in);
        case "admitted" -> admitted = in.number(0, Integer.MAX_VALUE);
        case "today" -> today = in.date();
        case "fresh" -> fresh = in.flag();
        case "profile" -> profile = in.flag();
        case "sign" -> sign = in.flag();
        case "row" -> row = in.row();
        default -> throw in.unknownField();
      }
    }
    if (!asOf.keySet().containsAll(notBefore.keySet())) {
      throw in.invalid("not_before_ms names a peer that as_of does not");
    }
    if (!asOf.keySet().containsAll(epochs.keySet())) {
      throw in.invalid("epochs names a peer that as_of does not");
    }
    if (admitted != null && (formName == null || asOf.isEmpty() || sign)) {
      throw in.invalid(
          "admitted only repeats a form's answer: give it with as_of, and without sign");
    }
    AsWritten toSign =
        sign ? new AsWritten(query == null ? "" : query, formName, parameters) : null;
    if (formName != null && query == null) {
      Form form = forms.apply(formName, parameters);
      try {
        form = admitted == null ? form : form.amongFirst(admitted);
      } catch (IllegalArgumentException e) {
        throw in.invalid(String.valueOf(e.getMessage()));
      }
      return new QueryRequest(
          "", form, Map.of(), deadline, asOf, epochs, notBefore, today, fresh, profile, toSign,
          row);
    }
    if (query == null || formName != null) {
      throw in.invalid(
          query == null ? "the body has no query" : "give a query or a form, not both");
    }
    return new QueryRequest(
        query,
        null,
        parameters,
        deadline,
        asOf,
        epochs,
        notBefore,
        today,
        fresh,
        profile,
        toSign,
        row);
  }

  private static Map<String, Value> parameters(JsonInput in) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object of values by name");
    var parameters = new HashMap<String, Value>();
    for (String name = in.nextKey(); name != null; name = in.nextKey()) {
      parameters.put(name, in.value());
    }
    return parameters;
  }

  private static Map<String, Long> epochs(JsonInput in) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object of epochs by peer");
    var epochs = new HashMap<String, Long>();
    for (String peer = in.nextKey(); peer != null; peer = in.nextKey()) {
      String epoch = in.text();
      if (epoch.length() != 2 * Long.BYTES || !epoch.chars().allMatch(HexFormat::isHexDigit)) {
        throw in.invalid("an epoch is 16 hexadecimal digits, as in a verdict");
      }
      epochs.put(peer, HexFormat.fromHexDigitsToLong(epoch));
    }
    return epochs;
  }

  private static Map<String, Long> versions(JsonInput in) throws IOException {
    in.expect(JsonToken.START_OBJECT, "an object of numbers by peer");
    var versions = new HashMap<String, Long>();
    for (String peer = in.nextKey(); peer != null; peer = in.nextKey()) {
      versions.put(peer, in.number(0, Long.MAX_VALUE));
    }
    return versions;
  }
}
