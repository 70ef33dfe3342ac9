package org.peerlog.server.http.query;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.format.QueryRequest;
import org.peerlog.supply.form.Form;

/**
 * A query without its <i>subject</i>, which is what differs from one audit to the next: a form's
 * first text parameter, or the first argument of a short query that has no rules.
 *
 * @param text has {@link Query#SUBJECT} in the subject's place
 * @param parameters the others that the text uses
 */
record QueryShape(String text, Map<String, Value> parameters, boolean isForm) {
  private static final Pattern FIRST_ARGUMENT =
      Pattern.compile(
          "\\s*+\\?-\\s*+\\w++(?:@(?:\\$?\\w++|\"[\\w-]*+\"))?\\(\\s*+"
              + "(\"([^\"\\\\\\r\\n\\p{Cs}]*+)\"|\\$([a-zA-Z_]\\w*+))\\s*+[,)]");

  /**
   * @param subject null for a form that has none
   */
  record WithSubject(QueryShape shape, @Nullable Text subject) {}

  /** Null if the query is not worth keeping. */
  static @Nullable WithSubject of(QueryRequest request, Program program) {
    if (request.form() instanceof Form form) {
      return new WithSubject(
          new QueryShape(form.shapeFor(program), Map.of(), true), form.subject());
    }
    String query = request.query();
    Matcher found = FIRST_ARGUMENT.matcher(query);
    if (!CheckedQuery.isShort(request) || !found.lookingAt() || query.contains(Query.SUBJECT)) {
      return null;
    }
    String text =
        query.substring(0, found.start(1)) + Query.SUBJECT + query.substring(found.end(1));
    Map<String, Value> others = new HashMap<>(request.parameters());
    Value first = found.group(2) != null ? Value.of(found.group(2)) : others.get(found.group(3));
    others.keySet().removeIf(name -> !text.contains("$" + name));
    return first instanceof Text subject
        ? new WithSubject(new QueryShape(text, others, false), subject)
        : null;
  }

  Query parse(Program program, boolean isOwner) {
    String free = isForm ? Form.withFreeNames(text, name -> program.relation(name) != null) : text;
    return Query.parseShape(free, program, isOwner, parameters);
  }

  long bytes() {
    return 2L * text.length()
        + parameters.values().stream().mapToLong(each -> 128L + each.mostEncodedBytes()).sum();
  }
}
