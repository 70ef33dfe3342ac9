package org.peerlog.supply.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.supply.trace.World.MEMBERS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.client.StandardRules;
import org.peerlog.supply.trace.World.Line;
import org.peerlog.supply.trace.World.Lot;
import org.peerlog.supply.trace.World.Part;
import org.peerlog.supply.trace.World.Tracing;

/**
 * Members write a {@link World} down in the ways that honest ones do. Whatever really holds a
 * recalled lot or lead is then a finding, unless the write that said so was refused, and nothing is
 * a finding without cause. {@code -Dworlds=1000} tries more seeds.
 */
class WorldTracesTest {
  private static final String ASKER = MEMBERS.getFirst();
  private static final String PAST = "2026-01-01";
  private static final String FAR = "2099-12-31";
  private static final Map<String, Set<Fact>> STORED = new HashMap<>();
  private static final Map<String, String> INSTALLED = new HashMap<>();
  private static InProcessCluster cluster;
  private static int taken;
  private static int refused;

  private final Map<String, Set<Fact>> records = new HashMap<>();
  private final Map<String, Lot> shippedTo = new LinkedHashMap<>();
  private final List<Recall> recalls = new ArrayList<>();
  private final Set<Part> withLead = new HashSet<>();
  private final Set<Part> silent = new HashSet<>();
  private boolean hasLinesInRules;
  private World world = new World(0);

  private record Fact(String table, List<String> row) {}

  private record Recall(String id, Lot lot, boolean isOfEveryLot) {
    boolean covers(Lot other) {
      return isOfEveryLot ? other.part().equals(lot.part()) : other.equals(lot);
    }
  }

  @BeforeAll
  static void found(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder, MEMBERS);
    for (String member : MEMBERS) {
      cluster.owner(member).installRules(rulesOf(member));
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
    assertThat(refused).as("notices and declarations refused").isLessThan(taken / 4);
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("worlds", 30));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whatHoldsARecalledLotOrLeadIsAFinding(long seed) throws IOException {
    live(seed);
  }

  /** Each night's new rules give some of the lines, so those leave by an install. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soItIsWhereRulesGiveLines(long seed) throws IOException {
    hasLinesInRules = true;
    live(seed + 1_000_000);
  }

  private void live(long seed) throws IOException {
    saveAll();
    installLines(Map.of());
    world = new World(seed);
    for (int night = 0; night < 4; night++) {
      world.nextNight();
      Map<String, String> lines = writeBills();
      saveAll();
      installLines(lines);
      if (night == 0) {
        declare();
      }
      for (Part product : world.products) {
        ship(world.build(product));
      }
      ship(world.build(world.any(world.kitOf(ASKER)).part()));
      saveAll();
      for (int i = 0; i < 3; i++) {
        recall(world.any(List.copyOf(shippedTo.values())));
      }
      checkRecalls();
      checkScreen();
    }
  }

  private static String rulesOf(String member) {
    return member.equals("gears")
        ? StandardRules.text()
        : StandardRules.releases().reversed().get(5);
  }

  private static void installLines(Map<String, String> lines) throws IOException {
    for (String member : MEMBERS) {
      String own = lines.getOrDefault(member, "");
      if (!own.equals(INSTALLED.getOrDefault(member, ""))) {
        cluster.owner(member).installRules(rulesOf(member) + own, InstallFlag.values());
        INSTALLED.put(member, own);
      }
    }
  }

  /** Returns, by member, the rules for the lines that it does not store. */
  private Map<String, String> writeBills() {
    Map<String, String> inRules = new HashMap<>();
    records.values().forEach(facts -> facts.removeIf(fact -> fact.table.equals("bom")));
    world.products.forEach(product -> add(ASKER, "product", product.number()));
    world.bills.forEach(
        (assembly, bill) -> {
          add(assembly.maker(), "part", assembly.number());
          for (Line line : bill) {
            boolean isBought =
                MEMBERS.contains(line.seller()) && !line.seller().equals(assembly.maker());
            if (hasLinesInRules
                && isBought
                && !line.equals(bill.getFirst())
                && !world.kitOf(assembly.maker()).contains(line)) {
              String rule =
                  "bom(\"%s\", \"%s\", %s, 1).\n"
                      .formatted(assembly.number(), line.part().number(), line.seller());
              inRules.merge(assembly.maker(), rule, String::concat);
              continue;
            }
            add(
                assembly.maker(),
                "bom",
                assembly.number(),
                line.part().number(),
                line.seller(),
                "1");
            if (!MEMBERS.contains(line.seller())) {
              add(assembly.maker(), "outside", line.seller());
            }
          }
        });
    for (Part part : world.materials) {
      add(part.keeper(), "raw", part.number());
      // Lists of parts often have bought ones too.
      if (part.maker().equals(part.keeper()) || part.number().hashCode() % 2 == 0) {
        add(part.keeper(), "part", part.number());
      }
    }
    for (String member : MEMBERS) {
      world.kitOf(member).forEach(line -> add(member, "raw", line.part().number()));
    }
    return inRules;
  }

  private void declare() throws IOException {
    add(ASKER, "restricted", spelt("Reach list"), spelt("Bleiweiß i"), "reach");
    MEMBERS.forEach(
        member -> add(member, "declaration", "*", member, "reach list", "none", FAR, "x"));
    saveAll();
    for (Part part : world.materials) {
      boolean isBought = !part.maker().equals(part.keeper());
      if (isBought && world.chance(0.15) && !part.hasLead()) {
        silent.add(part);
      } else if (isBought && (!part.hasLead() || world.chance(0.5))) {
        var _ = offer(part.keeper(), declaration(part, part.maker(), "none"));
      }
      String name = world.any(List.of(part.maker(), part.keeper()));
      if (part.hasLead() && offer(part.keeper(), declaration(part, name, "Bleiweiß i"))) {
        withLead.add(part);
      }
    }
  }

  private Fact declaration(Part part, String maker, String value) {
    return fact("declaration", part.number(), maker, spelt("Reach list"), spelt(value), FAR, "x");
  }

  /** All nights pass on one real day, so only the order of the writes may tell a lot's age. */
  private void ship(Lot lot) {
    String customer = "Airline " + shippedTo.size();
    shippedTo.put(customer, lot);
    add(ASKER, "shipment", lot.part().number(), spelt(lot.name()), customer, FAR);
    trace(lot);
  }

  /** Another member's assembly is always traced, since only its lots keep the lines that left. */
  private void trace(Lot lot) {
    String maker = lot.part().maker();
    lot.inputs()
        .forEach(
            (line, input) -> {
              Part part = line.part();
              boolean isForeign = !world.isMaterial(part) && !line.seller().equals(maker);
              if (isForeign) {
                add(line.seller(), "shipment", part.number(), spelt(input.name()), maker, FAR);
              }
              if (isForeign
                  || world.tracing == Tracing.ALL
                  || (world.tracing == Tracing.SOME && holdsForeignAssembly(input))
                  || (world.tracing == Tracing.SOME && world.chance(0.3))) {
                add(
                    maker,
                    "lot_input",
                    lot.part().number(),
                    spelt(lot.name()),
                    part.number(),
                    line.seller(),
                    spelt(input.name()));
              }
              trace(input);
            });
  }

  private boolean holdsForeignAssembly(Lot lot) {
    return lot.withAllInside().stream()
        .map(Lot::part)
        .anyMatch(part -> !world.isMaterial(part) && !part.maker().equals(lot.part().maker()));
  }

  /** The part's keeper or the asker issues it, under any name that it has for the maker. */
  private void recall(Lot shipped) throws IOException {
    List<Lot> inside = List.copyOf(shipped.withAllInside());
    List<Lot> notRivets =
        inside.stream().filter(lot -> !lot.part().number().startsWith("R")).toList();
    Lot lot = world.any(world.chance(0.8) ? notRivets : inside);
    var recall = new Recall("N-" + world.random.nextInt(1_000_000), lot, world.chance(0.3));
    String issuer = world.any(List.of(lot.part().keeper(), ASKER));
    String maker = world.any(List.of(lot.part().maker(), lot.part().keeper()));
    String named = recall.isOfEveryLot ? "*" : spelt(lot.name());
    if (offer(issuer, fact("notice", recall.id, lot.part().number(), maker, named, "bad", PAST))) {
      recalls.add(recall);
    }
  }

  private void checkRecalls() throws IOException {
    Set<List<Object>> all = findings(Query.ofForm("recalls"));
    Map.Entry<String, Lot> one = world.any(List.copyOf(shippedTo.entrySet()));
    Query ofOne =
        Query.ofForm("recalls")
            .with("part", one.getValue().part().number())
            .with("lot", spelt(one.getValue().name()));
    assertThat(findings(ofOne))
        .hasSameElementsAs(
            all.stream().filter(row -> row.getFirst().equals(one.getKey())).toList());
    shippedTo.forEach(
        (customer, serial) -> {
          for (Recall recall : recalls) {
            boolean isSure = all.contains(List.of(customer, recall.id, "affected"));
            boolean isFound =
                isSure || all.contains(List.of(customer, recall.id, "possibly affected"));
            String about =
                "%s has %s, and %s is of %s %s"
                    .formatted(
                        customer, serial.name(), recall.id, recall.lot.part(), recall.lot.name());
            if (serial.withAllInside().stream().anyMatch(recall::covers)) {
              assertThat(world.tracing == Tracing.ALL ? isSure : isFound).as(about).isTrue();
            } else if (!recall.isOfEveryLot) {
              assertThat(isSure).as(about).isFalse();
            }
            // With some tracing, a lot may hold whatever another lot of its part has held.
            if (world.tracing == Tracing.NONE
                && !world.designedSince(serial).contains(recall.lot.part())) {
              assertThat(isFound).as(about).isFalse();
            }
          }
        });
  }

  /** Each is a customer, a notice and a status. All contents are known in this world. */
  private Set<List<Object>> findings(Query form) throws IOException {
    Answer answer = askAndProve(form);
    assertThat(answer.rows()).noneMatch(row -> row.get(9).equals("unknown"));
    return answer.rows().stream()
        .map(row -> List.of(row.get(2), row.get(6), row.get(9)))
        .collect(Collectors.toSet());
  }

  private void checkScreen() throws IOException {
    Part product = world.any(world.products);
    Query form =
        Query.ofForm("screen").with("topic", spelt("Reach list")).with("part", product.number());
    Map<Object, Set<Object>> found = new HashMap<>();
    for (List<Object> row : askAndProve(form).rows()) {
      found.computeIfAbsent(row.get(4), _ -> new HashSet<>()).add(row.getFirst());
    }
    Set<Part> held = world.partsOf(product);
    Map.of("restricted", withLead, "undeclared", silent)
        .forEach(
            (status, parts) ->
                assertThat(found.getOrDefault(status, Set.of()))
                    .as(status)
                    .containsAll(parts.stream().filter(held::contains).map(Part::number).toList()));
    for (Part part : world.materials) {
      boolean isExcused = part.hasLead() || silent.contains(part);
      if (!isExcused || (world.tracing == Tracing.NONE && !held.contains(part))) {
        assertThat(found.values()).as("%s", part).noneMatch(each -> each.contains(part.number()));
      }
    }
  }

  private Answer askAndProve(Query form) throws IOException {
    PeerClient asker = world.chance(0.5) ? cluster.owner(ASKER) : cluster.owner(ASKER).asAuditor();
    Answer answer = asker.ask(form);
    var _ = answer.requireComplete();
    assertThat(answer.rows()).doesNotHaveDuplicates();
    if (!answer.rows().isEmpty()) {
      assertThat(asker.why(form, world.any(answer.rows()))).isNotNull();
    }
    return answer;
  }

  /** As people and their programs write one text. */
  private String spelt(String text) {
    return world.any(
        List.of(
            text,
            text.toUpperCase(Locale.ROOT),
            text.toUpperCase(Locale.forLanguageTag("tr")),
            text.toLowerCase(Locale.ROOT),
            text.replace(" ", "\u00A0"),
            text.replace(" ", "  "),
            text.charAt(0) + "\u00AD" + text.substring(1)));
  }

  private static Fact fact(String table, String... row) {
    return new Fact(table, List.of(row));
  }

  private Set<Fact> recordsOf(String member) {
    return records.computeIfAbsent(member, _ -> new LinkedHashSet<>());
  }

  private void add(String member, String table, String... row) {
    recordsOf(member).add(fact(table, row));
  }

  /** Returns whether the member's node took it. */
  private boolean offer(String member, Fact fact) throws IOException {
    recordsOf(member).add(fact);
    try {
      save(member);
      taken++;
      return true;
    } catch (RefusedException _) {
      recordsOf(member).remove(fact);
      refused++;
      return false;
    }
  }

  private void saveAll() throws IOException {
    for (String member : MEMBERS) {
      save(member);
    }
  }

  private void save(String member) throws IOException {
    Set<Fact> before = STORED.getOrDefault(member, Set.of());
    Set<Fact> now = recordsOf(member);
    if (!before.equals(now)) {
      var changes = now.isEmpty() ? new Changes().allowWithdrawals() : new Changes();
      before.stream()
          .filter(fact -> !now.contains(fact))
          .forEach(fact -> changes.remove(fact.table, fact.row.toArray()));
      now.stream()
          .filter(fact -> !before.contains(fact))
          .forEach(fact -> changes.add(fact.table, fact.row.toArray()));
      cluster.owner(member).write(changes);
      STORED.put(member, Set.copyOf(now));
    }
  }
}
