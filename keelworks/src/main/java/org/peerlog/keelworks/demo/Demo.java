package org.peerlog.keelworks.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.Relation;

/** Twelve manufacturers and two airframes, K-7731 and K-7740, read from {@code bills.txt}. */
public final class Demo {
  /** The peer that makes the airframes. */
  public static final String ORIGIN = "acme";

  public static final String AUDIT =
      "?- source@acme(\"K-7731\", Part, Maker), status@Maker(Part, Status).";

  /**
   * One manufacturer.
   *
   * @param facts for each stored relation's name, its facts as CSV with a header
   */
  public record Member(String name, String rules, Map<String, String> facts) {}

  private record Part(String name, String maker, char mark, List<String> components) {}

  private Demo() {}

  public static List<Member> members() {
    Map<String, Part> parts = readParts();
    var rows = new LinkedHashMap<String, Map<Relation, Set<String>>>();
    parts.values().forEach(part -> rows.put(part.maker, new EnumMap<>(Relation.class)));
    for (Part part : parts.values()) {
      add(rows, part.maker, Relation.PART, part.name);
      if (part.name.startsWith("K-")) {
        add(rows, part.maker, Relation.PRODUCT, part.name);
      }
      if (part.mark != '?') {
        String expires = part.mark == '!' ? "20260930" : "20290630";
        add(rows, part.maker, Relation.CERTIFICATE, part.name, "AS9100", expires);
      }
      for (String component : part.components) {
        String supplier = requireNonNull(parts.get(component), component).maker;
        if (!supplier.equals(part.maker)) {
          add(rows, supplier, Relation.SOLD, component, part.maker);
        }
        if (supplier.equals(part.maker) && practice(part.maker).routing()) {
          add(rows, part.maker, Relation.ROUTING, part.name, component);
        } else {
          add(rows, part.maker, Relation.BOM, part.name, component, supplier);
        }
      }
    }
    add(rows, "polychem", Relation.WAIVER, "THERMAL-COATING", "20270930");
    var members = new ArrayList<Member>();
    rows.forEach((name, own) -> members.add(new Member(name, rules(name), csv(own))));
    return List.copyOf(members);
  }

  /** Most members open their certificates to proofs; two keep them, so proofs show that too. */
  private static String rules(String member) {
    boolean secretive = member.equals("turbina") || member.equals("voltaire");
    return practice(member).businessRules()
        + (secretive ? "" : "\n.export part, bom, certified, certificate, accepted.\n");
  }

  private static Practice practice(String member) {
    boolean routing = member.equals("smelt") || member.equals("voltaire");
    return new Practice(false, routing, List.of("AS9100"), member.equals("polychem"), null, false);
  }

  private static void add(
      Map<String, Map<Relation, Set<String>>> rows, String peer, Relation to, String... values) {
    requireNonNull(rows.get(peer))
        .computeIfAbsent(to, _ -> new LinkedHashSet<>())
        .add(String.join(",", values));
  }

  private static Map<String, String> csv(Map<Relation, Set<String>> relations) {
    var files = new LinkedHashMap<String, String>();
    relations.forEach(
        (relation, rows) ->
            files.put(relation.id(), relation.header() + "\n" + String.join("\n", rows) + "\n"));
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
      List<String> components = words.stream().skip(1).flatMap(w -> expand(w).stream()).toList();
      for (String name : expand(head.replaceAll("[!?]$", ""))) {
        parts.put(name, new Part(name, maker, head.charAt(head.length() - 1), components));
      }
    }
    return parts;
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
