package org.peerlog.keelworks.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Twelve manufacturers and two airframes, K-7731 and K-7740, read from {@code bills.txt}. The facts
 * are for the standard rules, and an audit of K-7731 meets each kind of finding.
 */
public final class Demo {
  /** The peer that makes the airframes. */
  public static final String ORIGIN = "acme";

  public static final String AUDIT =
      "?- source@acme(\"K-7731\", Part, Maker), status@Maker(Part, Status).";

  /** The shortest way down to the part whose certificate lapses during the demo. */
  public static final List<String> CHAIN_TO_LAPSE =
      List.of("K-7731", "TAIL-31", "BOLT-TI-01", "TI-BILLET", "TI-SCRAP", "TI-FLASH");

  public static final String MAKER_OF_LAPSE = "northforge";

  /** Four tiers below the airframe. Only the lots that lead to it are traced. */
  public static final String BAD_HEAT_OF = "NICKEL-718";

  /** Every expired certificate ran out this long before the day of the demo. */
  public static final int EXPIRED_DAYS_AGO = 96;

  private static final int REVOKED_DAYS_AGO = 12;
  private static final int SOON_DAYS = 45;
  private static final int VALID_DAYS = 900;

  private static final Map<String, String> HEADERS =
      Map.ofEntries(
          Map.entry("part", "id"),
          Map.entry("bom", "assembly,part,supplier,quantity"),
          Map.entry("certificate", "part,standard,expires"),
          Map.entry("raw", "part"),
          Map.entry("revoked", "part,standard,day"),
          Map.entry("outside", "supplier"),
          Map.entry("lot_input", "part,lot,input,maker,input_lot"),
          Map.entry("shipment", "part,lot,customer,day"),
          Map.entry("notice", "id,part,maker,lot,kind,day"),
          Map.entry("declaration", "part,maker,topic,value,until,document"),
          Map.entry("restricted", "topic,value,list"));

  /**
   * One manufacturer.
   *
   * @param facts for each stored relation's name, its facts as CSV with a header
   */
  public record Member(String name, Map<String, String> facts) {}

  private record Part(String name, String maker, char mark, List<Component> components) {}

  /**
   * @param supplier empty for whoever lists the part
   */
  private record Component(String name, String supplier, String quantity) {}

  /** By member, and then by relation. */
  private final Map<String, Map<String, Set<String>>> rows = new LinkedHashMap<>();

  private Demo() {}

  /** All dates are reckoned from the given day, so the findings are the same on any day. */
  public static List<Member> members(LocalDate today) {
    Map<String, Part> parts = readParts();
    var demo = new Demo();
    parts.values().forEach(part -> demo.rows.putIfAbsent(part.maker, new LinkedHashMap<>()));
    for (Part part : parts.values()) {
      demo.add(part.maker, "part", part.name);
      demo.certify(part, today);
      if (part.components.isEmpty() && part.mark != '^') {
        demo.add(part.maker, "raw", part.name);
      }
      for (Component component : part.components) {
        String supplier =
            component.supplier.isEmpty()
                ? requireNonNull(parts.get(component.name), component.name).maker
                : component.supplier;
        demo.add(part.maker, "bom", part.name, component.name, supplier, component.quantity);
        if (!demo.rows.containsKey(supplier)) {
          demo.add(part.maker, "outside", supplier);
        }
      }
    }
    demo.trace(parts, today);
    return demo.rows.entrySet().stream()
        .map(member -> new Member(member.getKey(), csv(member.getValue())))
        .toList();
  }

  /** The engine of SN-101 has a bad heat of nickel, and that of SN-102 a sound one. */
  private void trace(Map<String, Part> parts, LocalDate today) {
    var _ = traceLots(parts, "K-7731", new HashSet<>());
    add(ORIGIN, "shipment", "K-7731", "SN-101", "Northern Air", today.minusDays(60).toString());
    add(ORIGIN, "shipment", "K-7731", "SN-102", "Island Hopper", today.minusDays(20).toString());
    add(
        "smelt",
        "notice",
        "N-17",
        BAD_HEAT_OF,
        "smelt",
        "HEAT-101",
        "inclusions",
        today.minusDays(2).toString());
    String until = today.plusDays(VALID_DAYS).toString();
    for (String member : List.copyOf(rows.keySet())) {
      add(member, "declaration", "*", member, "origin", "DE", until, "site declaration");
    }
    // A made-up country.
    add(
        "smelt",
        "declaration",
        "COBALT",
        "smelt",
        "origin",
        "Ruritania",
        until,
        "mine certificate");
    add(ORIGIN, "restricted", "origin", "Ruritania", "embargo");
  }

  /** Returns whether the part leads to {@link #BAD_HEAT_OF}. */
  private boolean traceLots(Map<String, Part> parts, String name, Set<String> above) {
    boolean leads = name.equals(BAD_HEAT_OF);
    if (!(parts.get(name) instanceof Part part) || !above.add(name)) {
      return false;
    }
    for (Component input : part.components) {
      if (traceLots(parts, input.name, above)) {
        leads = true;
        String maker = requireNonNull(parts.get(input.name)).maker;
        for (String serial : List.of("101", "102")) {
          add(
              part.maker,
              "lot_input",
              name,
              lotOf(name, serial),
              input.name,
              maker,
              lotOf(input.name, serial));
        }
      }
    }
    above.remove(name);
    return leads;
  }

  private static String lotOf(String part, String serial) {
    return (part.equals(BAD_HEAT_OF) ? "HEAT-" : part.equals("K-7731") ? "SN-" : "L-") + serial;
  }

  private void certify(Part part, LocalDate today) {
    int days = part.mark == '!' ? -EXPIRED_DAYS_AGO : part.mark == '~' ? SOON_DAYS : VALID_DAYS;
    String standard = part.mark == '%' ? "ISO9001" : "AS9100";
    if (part.mark == '#') {
      add(part.maker, "revoked", part.name, standard, today.minusDays(REVOKED_DAYS_AGO).toString());
    }
    if (part.mark != '?') {
      add(part.maker, "certificate", part.name, standard, today.plusDays(days).toString());
    }
  }

  private void add(String member, String relation, String... values) {
    requireNonNull(rows.get(member))
        .computeIfAbsent(relation, _ -> new LinkedHashSet<>())
        .add(String.join(",", values));
  }

  private static Map<String, String> csv(Map<String, Set<String>> relations) {
    var files = new LinkedHashMap<String, String>();
    relations.forEach(
        (name, rows) -> files.put(name, HEADERS.get(name) + "\n" + String.join("\n", rows) + "\n"));
    return files;
  }

  private static Map<String, Part> readParts() {
    var parts = new LinkedHashMap<String, Part>();
    String maker = "";
    for (String line : bills().lines().filter(l -> !l.isBlank() && !l.startsWith("#")).toList()) {
      if (line.startsWith("[")) {
        maker = line.substring(1, line.length() - 1);
        continue;
      }
      List<String> words = List.of(line.split(":? |:$", 0));
      String head = words.getFirst();
      List<Component> components = words.stream().skip(1).flatMap(Demo::components).toList();
      for (String name : expand(head.replaceAll("[!?~%#^]$", ""))) {
        parts.put(name, new Part(name, maker, head.charAt(head.length() - 1), components));
      }
    }
    return parts;
  }

  private static Stream<Component> components(String word) {
    String[] amount = word.split("=", 2);
    String[] source = amount[0].split("@", 2);
    return expand(source[0]).stream()
        .map(
            name ->
                new Component(
                    name, source.length > 1 ? source[1] : "", amount.length > 1 ? amount[1] : "1"));
  }

  private static List<String> expand(String word) {
    int star = word.indexOf('*');
    return star < 0
        ? List.of(word)
        : IntStream.rangeClosed(1, Integer.parseInt(word.substring(star + 1)))
            .mapToObj(n -> String.format(Locale.ROOT, "%s-%02d", word.substring(0, star), n))
            .toList();
  }

  private static String bills() {
    try (InputStream in = requireNonNull(Demo.class.getResourceAsStream("bills.txt"))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
