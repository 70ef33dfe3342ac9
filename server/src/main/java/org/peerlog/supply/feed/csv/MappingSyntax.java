package org.peerlog.supply.feed.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigIncludeContext;
import com.typesafe.config.ConfigIncluder;
import com.typesafe.config.ConfigIncluderClasspath;
import com.typesafe.config.ConfigIncluderFile;
import com.typesafe.config.ConfigIncluderURL;
import com.typesafe.config.ConfigObject;
import com.typesafe.config.ConfigParseOptions;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerlog.datalog.memory.Fuel;

/**
 * Parses a mapping file as HOCON. A node does that for a client, so the file may not include
 * another, name a variable of the environment, or be large or deep.
 */
final class MappingSyntax
    implements ConfigIncluder, ConfigIncluderFile, ConfigIncluderURL, ConfigIncluderClasspath {
  private static final int MOST_BYTES = 64 << 10;
  private static final int PARSED_BYTES_PER_BYTE = 200;

  /** Of the characters that can add a level, which the parser follows by recursion. */
  private static final int MOST_NESTING = 500;

  /**
   * A text in quotes, a comment, a line's end, the key {@code ignore} with its sign, or another
   * sign before a value that is no object.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?:\"ignore\"|(?<![^\\s.,{])ignore)\\s*+[=:]|"
              + "\"\"\"(?s:.*?)\"\"\"|\"(?:[^\"\\\\]++|\\\\.)*+\"|(?:#|//)[^\n"
              + "]*|\n"
              + "|(?<assignment>[=:])(?!\\s*+\\{)");

  /** A line that {@link UnknownColumns} gives to paste, for one of the mapping file's tables. */
  private static final Pattern TABLES_IGNORE =
      Pattern.compile(
          "(?m)^(?:%s)\\.ignore = \\[.*]$".formatted(String.join("|", Mapping.TABLES.keySet())));

  private final String name;

  private MappingSyntax(String name) {
    this.name = name;
  }

  /**
   * @param withTableSections turns {@code manifest = NAME} into a section. A table's {@code ignore}
   *     is added only then, since HOCON would let it take the name's place
   * @throws ConfigException if it is not HOCON
   */
  static Config parse(Input file, UnaryOperator<Config> withTableSections) throws IOException {
    var syntax = new MappingSyntax(file.name());
    if (Files.size(file.path()) > MOST_BYTES) {
      throw syntax.refusal("a mapping file may have at most 64 KiB");
    }
    String text;
    try (InputStream bytes = file.open()) {
      text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.readAllBytes())).toString();
    } catch (CharacterCodingException _) {
      throw syntax.refusal("it is not UTF-8 text; save it as UTF-8");
    }
    if (text.chars().filter(c -> c == '{' || c == '[' || c == '.').count() > MOST_NESTING) {
      throw syntax.refusal("a mapping file may have at most 500 of {, [ and . together");
    }
    Fuel.spend(text.length(), (long) PARSED_BYTES_PER_BYTE * text.length());
    Matcher pasted = TABLES_IGNORE.matcher(text);
    String ignores = pasted.results().map(MatchResult::group).collect(joining("\n"));
    Config rest = withTableSections.apply(syntax.parse(pasted.replaceAll("")));
    return syntax.parse(ignores).withFallback(rest);
  }

  private Config parse(String text) {
    var options = ConfigParseOptions.defaults().setOriginDescription(name);
    Config config = ConfigFactory.parseString(text, options.setIncluder(this));
    if (!config.isResolved()) {
      throw refusal("a mapping file can't have ${...} or +=; write the value out");
    }
    refuseRepeatedKey(name, text, config);
    return config;
  }

  /**
   * HOCON keeps only a key's last value, and its parser does not tell of the others. A later {@code
   * ignore} may replace an earlier one, since a name that it lacks is refused.
   */
  private static void refuseRepeatedKey(String name, String text, Config config) {
    var lines = new ArrayDeque<Integer>();
    int line = 1;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      if (token.group("assignment") != null) {
        lines.add(line);
      }
      line += (int) token.group().chars().filter(next -> next == '\n').count();
    }
    var kept =
        config.entrySet().stream().filter(entry -> !entry.getKey().endsWith(".ignore")).toList();
    if (lines.size() > kept.size()) {
      kept.forEach(entry -> lines.removeLastOccurrence(entry.getValue().origin().lineNumber()));
      throw new BadFileException(
          name,
          lines.getFirst(),
          "this value would be lost, since its key is given again; give each key once, with a list"
              + " such as [A, B] for several values");
    }
  }

  @Override
  public ConfigIncluder withFallback(ConfigIncluder fallback) {
    return this;
  }

  @Override
  public ConfigObject include(ConfigIncludeContext context, String what) {
    throw noIncludes();
  }

  @Override
  public ConfigObject includeFile(ConfigIncludeContext context, File what) {
    throw noIncludes();
  }

  @Override
  public ConfigObject includeURL(ConfigIncludeContext context, URL what) {
    throw noIncludes();
  }

  @Override
  public ConfigObject includeResources(ConfigIncludeContext context, String what) {
    throw noIncludes();
  }

  private BadFileException noIncludes() {
    return refusal("a mapping file can't include another; write its settings here");
  }

  private BadFileException refusal(String problem) {
    return new BadFileException(name, 0, problem);
  }
}
