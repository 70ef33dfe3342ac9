package org.peerlog.supply.feed.csv;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.feed.ColumnNames;

/**
 * Finds what in a bill's title could be a base quantity. Only its words tell {@code Base-100} from
 * {@code Plant 100}, so this goes by shape: the word {@code per}, and any number but 1, unless it
 * is in a day, a time, or one of the file's parts.
 */
final class TitleNumbers {
  private static final int LONGEST_NAME = 200;
  private static final String MONTH =
      "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}{0,6}\\.?";
  private static final Pattern DAY_OR_TIME =
      Pattern.compile(
          "(?i)(?<![\\p{L}\\d])("
              + String.join(
                  "|",
                  "\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?(T\\d\\d:[-+:.\\d]{2,24}Z?)?",
                  "\\d\\d?[-/.]\\d\\d?[-/.]\\d\\d(\\d\\d)?",
                  "20\\d\\d(0[1-9]|1[0-2])[0-3]\\d",
                  "\\d\\d?[-. ]{1,2}" + MONTH + "[- ]\\d\\d(\\d\\d)?",
                  MONTH + " (\\d\\d?,? )?20\\d\\d",
                  "\\d\\d?:[0-5]\\d(:\\d\\d)?( ?[ap]m)?")
              + ")(?!\\d)");

  /** The letter of {@code 1k} may multiply. */
  private static final Pattern NUMBER = Pattern.compile("\\p{N}[\\p{N}.,]*+\\p{L}?");

  private static final Pattern PER = Pattern.compile("(?i)(?<!\\p{L})per(?!\\p{L})");

  /** It may be a quantity, even if a part has that number too. */
  private static final Pattern SHORT_NUMBER = Pattern.compile("[\\d.,]{0,4}");

  private static final Pattern ONE = Pattern.compile("1([.,]0{0,2})?");

  /** As the mapping file would name it. */
  private final String name;

  /** The title, less the parts that have been found in it. */
  private String rest;

  private TitleNumbers(String name) {
    this.name = name.length() > LONGEST_NAME ? name.substring(0, LONGEST_NAME) + "*" : name;
    this.rest = name;
  }

  /**
   * Null if a line of a title is listed, or has nothing of the kind.
   *
   * @param ignored canonical names, with {@code *} for any text
   */
  static @Nullable TitleNumbers in(List<String> fields, Set<String> ignored) {
    String line = String.join(" ", fields);
    Fuel.spend((long) line.length() * (1 + ignored.size()), 0);
    String name =
        fields.stream()
            .map(field -> DAY_OR_TIME.matcher(field).replaceAll("{date}"))
            .collect(joining(" "));
    List<String> forms = List.of(ColumnNames.canonical(line), ColumnNames.canonical(name));
    var title = new TitleNumbers(name);
    return !title.mayGiveABase()
            || ignored.stream()
                .anyMatch(each -> forms.stream().anyMatch(form -> matches(each, form)))
        ? null
        : title;
  }

  /** Its days and times are written as <code>{date}</code>, as they change every night. */
  String nameToIgnore() {
    return name;
  }

  /** Call it for the parts and assemblies of the file. */
  void passOver(String part) {
    Fuel.spend(1 + rest.length() / 64, 0);
    if (rest.contains(part)
        && !SHORT_NUMBER.matcher(part).matches()
        && !PER.matcher(part).matches()) {
      rest =
          rest.replaceAll(
              "(?<![\\p{L}\\p{N}])" + Pattern.quote(part) + "(?![-.,]?[\\p{L}\\p{N}])", " ");
    }
  }

  boolean mayGiveABase() {
    return PER.matcher(rest).find()
        || NUMBER.matcher(rest).results().anyMatch(each -> !ONE.matcher(each.group()).matches());
  }

  /** In one pass, since a node matches what a client sends. Wildcards alone match nothing. */
  private static boolean matches(String pattern, String line) {
    String[] pieces = pattern.split("\\*", -1);
    if (pieces.length == 1 || String.join("", pieces).isEmpty()) {
      return pattern.equals(line);
    }
    int at = line.startsWith(pieces[0]) ? pieces[0].length() : -1;
    for (int i = 1; i < pieces.length - 1 && at >= 0; i++) {
      int found = line.indexOf(pieces[i], at);
      at = found < 0 ? -1 : found + pieces[i].length();
    }
    return at >= 0 && line.substring(at).endsWith(pieces[pieces.length - 1]);
  }
}
