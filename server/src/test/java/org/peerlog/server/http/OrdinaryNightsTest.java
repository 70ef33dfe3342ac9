package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A nightly job that is refused for nothing teaches its owner to pass every flag. */
class OrdinaryNightsTest {
  private static final List<String> FILES =
      List.of(
          "part", "raw", "product", "bom", "outside", "certificate", "site_certificate", "revoked");

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void noOrdinaryNightNeedsAFlag(int seed, @TempDir Path folder) throws Exception {
    try (var acme = new StoredPeer(folder)) {
      var erp =
          new Erp(
              new Random(seed), /* hasSite= */ seed % 2 == 0, /* listsProducts= */ seed % 3 > 0);
      for (int night = 0; night < 40; night++) {
        erp.work(night - 40);
        TestApi.Reply reply = acme.sync(FILES, erp.facts);
        assertThat(reply.status())
            .as("night %d: %s", night, reply.response().body())
            .isEqualTo(200);
        assertThat(acme.facts()).containsAll(erp.facts);
        if (erp.random.nextInt(5) == 0) {
          reply = acme.api.asOwner("POST /import", document(erp.random));
          assertThat(reply.status())
              .as("day %d: %s", night, reply.response().body())
              .isEqualTo(200);
        }
      }
    }
  }

  private static String document(Random random) {
    return """
    {"products": [{"id": "FIRMWARE-%1$d", "parts": [
      {"id": "FIRMWARE-%1$d", "maker": "acme", "bill": [["LIB-%2$d", "acme", %3$d]]},
      {"id": "LIB-%2$d", "maker": "acme", "bill": []}]}]}
    """
        .formatted(random.nextInt(3), random.nextInt(5), random.nextInt(1, 4));
  }

  /** A member's books. Its numbers run in sequence, so many are one slip or swap apart. */
  private static final class Erp {
    final Random random;
    final NavigableSet<String> facts = new TreeSet<>();
    private final boolean listsProducts;
    private int number = 10;
    private int day;

    Erp(Random random, boolean hasSite, boolean listsProducts) {
      this.random = random;
      this.listsProducts = listsProducts;
      add(hasSite ? "site_certificate,acme,AS9100,1,BSI,@-900,@-20" : "");
    }

    void work(int daysFromToday) {
      day = daysFromToday;
      for (int events = random.nextInt(1, 4); events > 0; events--) {
        switch (random.nextInt(10)) {
          case 0, 1 -> launchProduct();
          case 2 -> any("part,KIT", part -> retire(part[1]));
          case 3 -> any("certificate,", this::renewCertificate);
          case 4 -> any("site_certificate,", this::renewSite);
          case 5 -> any("bom,", line -> buyFromANewSupplier(line[1]));
          case 6 -> any("bom,", line -> replace(line, 4, String.valueOf(random.nextInt(1, 9))));
          case 7 ->
              any("certificate,", row -> add("revoked,%s,%s,@%d".formatted(row[1], row[2], day)));
          case 8 ->
              any(
                  "bom,",
                  row ->
                      add(
                          row[3].equals("smelt")
                              ? ""
                              : "revoked,%s,AS9100,@%d".formatted(row[2], day)));
          default -> any("raw,PIN", part -> outsource(part[1]));
        }
      }
    }

    private void launchProduct() {
      String kit = "KIT-" + number++;
      String pin = "PIN-" + number++;
      add(listsProducts ? "product," + kit : "");
      any(
          "part,",
          other -> add(isBought(other[1]) ? "" : "bom,%s,%s,acme,1".formatted(kit, other[1])));
      add(
          "part,%1$s part,%2$s raw,%2$s bom,%1$s,%2$s,acme,2 bom,%1$s,LATCH,smelt,1"
              .formatted(kit, pin));
      for (String part : List.of(kit, pin)) {
        if (random.nextInt(3) > 0) {
          add("certificate,%s,AS9100,@%d,@%d".formatted(part, day + random.nextInt(60), day - 100));
        }
      }
    }

    private boolean isBought(String part) {
      return facts.stream().anyMatch(fact -> fact.contains("," + part + ",smelt,"));
    }

    /** Its certificates and revocations may stay in their registers. */
    private void retire(String kit) {
      if (facts.stream().noneMatch(fact -> fact.contains("," + kit + ",acme,"))) {
        String tables = random.nextBoolean() ? "\\w+" : "(part|product|bom)";
        facts.removeIf(fact -> fact.matches(tables + "," + kit + "(,.*)?"));
      }
    }

    private void renewCertificate(String[] old) {
      if (random.nextBoolean()) {
        facts.remove(String.join(",", old));
      }
      add("certificate,%s,%s,@%d,@%d".formatted(old[1], old[2], day + 1000, day));
    }

    private void renewSite(String[] old) {
      facts.remove(String.join(",", old));
      add("site_certificate,%s,AS9100,%d,BSI,@%d,@%d".formatted(old[1], number++, day, day + 1000));
    }

    private void buyFromANewSupplier(String assembly) {
      int n = number++;
      add(
          "outside,Vendor%2$d raw,TAPE-%2$d bom,%1$s,TAPE-%2$d,Vendor%2$d,1"
              .formatted(assembly, n));
      if (random.nextBoolean()) {
        add(
            "site_certificate,Vendor%d,AS9100,7,BSI,@-900,@%d"
                .formatted(n, day + random.nextInt(60)));
      }
    }

    /** A part that was revoked today is still the member's own tonight. */
    private void outsource(String part) {
      if (!facts.containsAll(FactChange.of("revoked,%s,AS9100,@%d".formatted(part, day)).added())) {
        facts.removeIf(fact -> fact.matches("(raw|certificate)," + part + "(,.*)?"));
        facts.stream()
            .filter(fact -> fact.contains("," + part + ",acme,"))
            .toList()
            .forEach(line -> replace(line.split(",", -1), 3, "smelt"));
      }
    }

    private void add(String text) {
      facts.addAll(FactChange.of(text).added());
    }

    private void replace(String[] fact, int place, String value) {
      facts.remove(String.join(",", fact));
      fact[place] = value;
      facts.add(String.join(",", fact));
    }

    private void any(String start, Consumer<String[]> action) {
      List<String> some = facts.stream().filter(fact -> fact.startsWith(start)).toList();
      if (!some.isEmpty()) {
        action.accept(some.get(random.nextInt(some.size())).split(",", -1));
      }
    }
  }
}
