package org.peerlog.supply.feed.csv;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigUtil;
import com.typesafe.config.ConfigValue;
import com.typesafe.config.ConfigValueType;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.IOCase;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.value.Type;
import org.peerlog.supply.feed.ColumnNames;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.UnitNames;

/**
 * A mapping file, which is HOCON: settings for all files, and a section for each relation or table.
 *
 * <p>Invariant: every key is known and every value allowed. A misspelt {@code valid_to} that was
 * passed over would load lines that have ended.
 */
final class Mapping {
  /** The columns of the mapping file's own tables, which are read and not stored. */
  static final Map<String, List<Column>> TABLES =
      Map.of(
          Manifest.TABLE, Manifest.COLUMNS,
          CrossReference.VENDORS, CrossReference.VENDOR_COLUMNS,
          CrossReference.PARTS, CrossReference.PART_COLUMNS);

  private static final Config DEFAULTS =
      ConfigFactory.parseString(
          """
          encoding = UTF-8, separator = ",;\\t", numbers = "", dates = "", trim = false
          ragged = false, multiline = false, blank = []
          closing_line = "", first_year = ""
          """);

  private static final Config SECTION_DEFAULTS =
      ConfigFactory.parseString(
          """
          file = "", header = [], columns {}, defaults {}, skip {}, only {}, made {}, ignore = []
          units {}, repeated = "", product_level = 0, skip_inside_members_parts = false
          cumulative = false, not_withdrawn {}
          """);

  private static final Config FRAME =
      ConfigFactory.parseString(
          "encoding = UTF-8, separator = \",\", header = [], closing_line = \"\"");
  private static final int MOST_WILDCARDS = 3;

  private final Config config;
  private final Map<String, Layout> layouts = new TreeMap<>();

  private Mapping(Config config) {
    this.config = config;
  }

  static Mapping none() {
    return new Mapping(ConfigFactory.empty());
  }

  /**
   * @param relations the columns of each stored relation, by its name
   */
  static Mapping read(Input file, Map<String, List<Column>> relations) throws IOException {
    try {
      var mapping =
          new Mapping(
              MappingSyntax.parse(file, written -> withTableSections(written, relations.keySet())));
      Map<String, List<Column>> sections = new TreeMap<>(relations);
      TABLES.forEach(sections::putIfAbsent);
      allow(mapping.config, keys(DEFAULTS), sections.keySet());
      for (String name : keys(mapping.config)) {
        if (sections.get(name) instanceof List<Column> columns) {
          mapping.check(name, columns);
        }
      }
      var _ = layout(mapping.config.withFallback(DEFAULTS).withFallback(SECTION_DEFAULTS));
      return mapping;
    } catch (ConfigException e) {
      throw new BadFileException("", 0, String.valueOf(e.getMessage()));
    }
  }

  /** {@code manifest = NAME} is short for {@code manifest.file = NAME}, as for the other tables. */
  private static Config withTableSections(Config written, Set<String> relations) {
    Config config = written;
    for (String table : TABLES.keySet()) {
      if (written.root().get(table) instanceof ConfigValue value
          && value.valueType() == ConfigValueType.STRING
          && !relations.contains(table)) {
        config = config.withValue(table, value.atKey("file").root());
      }
    }
    return config;
  }

  /** The relations and tables that have a section. */
  Set<String> sections() {
    Set<String> names = keys(config);
    names.retainAll(layouts.keySet());
    return names;
  }

  /** The pattern of a section's {@code file}, or the empty text. */
  String filePattern(String name) {
    return section(name).getString("file");
  }

  /** The names in a section's {@code ignore}, as they are written. */
  Set<String> ignored(String name) {
    return texts(section(name), "ignore");
  }

  Layout layout(String name, Input file) {
    return file.isFrame() ? layout(FRAME.withFallback(section(name))) : layout(name);
  }

  private Layout layout(String name) {
    return layouts.computeIfAbsent(name, _ -> layout(section(name)));
  }

  /** The relations and tables whose {@code file} matches this file's name. */
  List<String> claiming(Input file) {
    return layouts.keySet().stream()
        .filter(
            name ->
                FilenameUtils.wildcardMatch(file.baseName(), filePattern(name), IOCase.INSENSITIVE))
        .toList();
  }

  /** The name of a table's file, if the mapping has it. */
  @Nullable String tableFile(String name) {
    String file = filePattern(name);
    if (config.hasPath(name) && file.isEmpty()) {
      throw wrong(config, name, "needs file = NAME, a CSV file beside the mapping file");
    }
    return file.isEmpty() ? null : file;
  }

  private Config section(String name) {
    Config own = config.hasPath(name) ? config.getConfig(name) : ConfigFactory.empty();
    return own.withFallback(SECTION_DEFAULTS).withFallback(config).withFallback(DEFAULTS);
  }

  private void check(String name, List<Column> columns) {
    allow(config.getConfig(name), keys(DEFAULTS), keys(SECTION_DEFAULTS));
    Config section = section(name);
    List<String> names = columns.stream().map(Column::name).toList();
    allow(section.getConfig("columns"), names, Layout.ROLES);
    allow(section.getConfig("defaults"), names, List.of(Layout.PER));
    Layout layout = layout(name);
    if (section.getString("file").chars().filter(c -> c == '*').count() > MOST_WILDCARDS) {
      throw wrong(section, "file", "may have at most three *");
    }
    if (!name.equals("bom") && !layout.repeated().isEmpty()) {
      throw wrong(section, "repeated", "is only for bom");
    }
    if (!layout.made().isEmpty() && !(name.equals("bom") && names.contains("supplier"))) {
      throw wrong(section, "made", "is only for bom");
    }
    if (!layout.made().isEmpty() && layout.defaults().containsKey("supplier")) {
      throw wrong(section, "made", "says which lines need no supplier; delete defaults.supplier");
    }
    if (!names.contains(Layout.PER)
        && !layout.defaults().getOrDefault(Layout.PER, "1").equals("1")) {
      throw wrong(section.getConfig("defaults"), Layout.PER, "can only be 1");
    }
    if (layout.columns().containsKey(Layout.PER)
        && !names.contains(Layout.PER)
        && !columns.contains(new Column("quantity", Type.DECIMAL))) {
      throw wrong(section, "columns", "has per, which is only for a relation with a quantity");
    }
    if (layout.isCumulative()
        && (!layout.isIndented()
            || layout.columns().containsKey(Layout.PER)
            || !columns.contains(new Column("quantity", Type.DECIMAL)))) {
      throw wrong(
          section, "cumulative", "is only for a bill with levels and quantities, and no per");
    }
    boolean mapsUnit = layout.columns().containsKey(Layout.UNIT) && !names.contains(Layout.UNIT);
    if ((mapsUnit || !layout.conversions().isEmpty()) && !Sheet.dropsUnits(name, columns)) {
      throw wrong(section, mapsUnit ? "columns" : "units", "has a unit, which is only for bom");
    }
    if (layout.isIndented() && !names.containsAll(List.of("assembly", "part"))) {
      throw wrong(section, "columns", "has levels, which are only for a bill of materials");
    }
  }

  private static Layout layout(Config section) {
    Set<String> blanks = texts(section, "blank");
    Getter<Set<String>> fields =
        (object, key) ->
            texts(object, key).stream()
                .map(text -> blanks.contains(text) ? "" : text)
                .collect(toSet());
    String firstYear =
        read(section, "first_year", s -> s.matches("|(19|20)\\d\\d") ? s : null, "such as 1950");
    return new Layout(
        read(section, "encoding", Mapping::charset, "such as UTF-8, windows-1252 or UTF-16"),
        read(section, "separator", s -> s.matches("[,;\t|~^:]{1,7}") ? s : null, "such as \"|\""),
        read(
            section,
            "numbers",
            text -> text.isEmpty() ? NumberStyle.UNSTATED : NumberStyle.like(text),
            "1234.5 as the files would write it, such as \"1,234.5\" or \"1.234,5\""),
        read(
            section,
            "dates",
            text -> text.isEmpty() ? DateStyle.unstated() : DateStyle.like(text, firstYear),
            "made of d, M and yyyy or yy, such as \"M/d/yyyy\""),
        read(
            section,
            "closing_line",
            text -> text.isEmpty() ? ClosingLine.NONE : ClosingLine.like(text),
            "the last line with {rows} for its count, and at most two * for any text, such as"
                + " \"({rows} row* affected)\""),
        section.getBoolean("trim"),
        section.getBoolean("ragged"),
        section.getBoolean("multiline"),
        section.getStringList("header"),
        entries(section.getConfig("columns"), Mapping::text),
        entries(section.getConfig("defaults"), Mapping::text),
        blanks,
        entries(section.getConfig("skip"), fields),
        entries(section.getConfig("only"), fields),
        entries(section.getConfig("made"), fields),
        entries(section.getConfig("not_withdrawn"), fields),
        texts(section, "ignore").stream().map(ColumnNames::canonical).collect(toSet()),
        conversions(section.getConfig("units")),
        read(section, "repeated", text -> text.matches("|sum|one") ? text : null, "sum or one"),
        section.getInt("product_level"),
        section.getBoolean("cumulative"),
        section.getBoolean("skip_inside_members_parts"));
  }

  private static Map<String, Conversion> conversions(Config units) {
    Map<String, Conversion> all = new TreeMap<>();
    for (String unit : keys(units)) {
      Conversion conversion = Conversion.parse(text(units, unit));
      if (conversion == null) {
        throw wrong(units, unit, "must be a number and a unit, such as \"0.001 kg\"");
      }
      Conversion earlier = all.put(UnitNames.canonical(unit), conversion);
      if (earlier != null && !earlier.equals(conversion)) {
        throw wrong(units, unit, "is another spelling of a unit that is converted otherwise");
      }
    }
    return all;
  }

  private static @Nullable Charset charset(String name) {
    return Charset.forName(name, null);
  }

  private static <T> T read(
      Config section, String key, Function<String, @Nullable T> parser, String expected) {
    T value = parser.apply(section.getString(key));
    if (value == null) {
      throw wrong(section, key, "must be " + expected);
    }
    return value;
  }

  private interface Getter<T> {
    T get(Config object, String key);
  }

  private static <T> Map<String, T> entries(Config object, Getter<T> getter) {
    Map<String, T> entries = new TreeMap<>();
    keys(object).forEach(key -> entries.put(key, getter.get(object, key)));
    return entries;
  }

  private static String text(Config object, String key) {
    return object.getString(ConfigUtil.joinPath(key));
  }

  /** A list, or one value alone. */
  private static Set<String> texts(Config object, String key) {
    String path = ConfigUtil.joinPath(key);
    boolean isList = object.getValue(path).valueType() == ConfigValueType.LIST;
    return (isList ? object.getStringList(path) : List.of(object.getString(path)))
        .stream().map(Identifiers::normalized).collect(toCollection(LinkedHashSet::new));
  }

  private static void allow(Config object, Collection<String> some, Collection<String> more) {
    List<String> known = Stream.concat(some.stream(), more.stream()).toList();
    for (String key : keys(object)) {
      if (!known.contains(key)) {
        throw wrong(object, key, "is not known here; these are: " + String.join(", ", known));
      }
    }
  }

  private static Set<String> keys(Config object) {
    return new TreeSet<>(object.root().keySet());
  }

  private static BadFileException wrong(Config object, String key, String problem) {
    String place = object.root().getOrDefault(key, object.root()).origin().description();
    return new BadFileException("", 0, "%s: %s %s".formatted(place, key, problem));
  }
}
