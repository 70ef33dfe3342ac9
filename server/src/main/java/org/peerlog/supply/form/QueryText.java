package org.peerlog.supply.form;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** Reads and rewrites the text of a form's query, and leaves its strings and comments alone. */
final class QueryText {
  private static final Pattern STRING_COMMENT_BRACE_OR_VARIABLE =
      Pattern.compile("(?d)\"(?:[^\"\\\\]|\\\\.)*+\"|%.*|[{}]|\\b([A-Z]\\w*)");

  /** A string, a comment, a local relation's name, another word or number, or one other sign. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?d)\"(?:[^\"\\\\]|\\\\.)*+\"|%.*|([a-z]\\w*+)(?=\\s*\\()|\\d+\\.\\d+|@?\\w+|\\S");

  private QueryText() {}

  /** See {@link Form#withFreeNames}. */
  static String withFreeNames(String query, Predicate<String> isTaken) {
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
  private static String prefixed(String prefix, Predicate<String> isChosen, String text) {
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

  /** A body's variables in order of first appearance, without those that belong to an aggregate. */
  static List<String> columnsOf(String body) {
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

  /** The value as it is written in a query. */
  static String constant(Value value) {
    return value instanceof Text ? TextNode.valueOf(value.toString()).toString() : value.toString();
  }
}
