package org.peerlog.cli.feed;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;

/**
 * Members that trace lots sync their files for a month. A night is refused only if its bills lose
 * their last line, or if a part has gone and its declaration has not. It prints the counts.
 */
@Tag("long")
class MonthOfNightsTest {
  private static final int MEMBERS = 12;
  private static final int NIGHTS = 30;
  private static final Map<String, String> HEADERS =
      Map.of(
          "part", "id",
          "raw", "part",
          "outside", "supplier",
          "bom", "assembly,part,supplier,quantity",
          "lot_input", "part,lot,input,maker,input_lot",
          "shipment", "part,lot,customer,day",
          "notice", "id,part,maker,lot,kind,day",
          "declaration", "part,maker,topic,value,until,document",
          "restricted", "topic,value,list");

  @Test
  void fewHonestNightsAreRefused(@TempDir Path folder) throws Exception {
    List<String> names = IntStream.range(0, MEMBERS).mapToObj(i -> "shop-" + i).toList();
    Map<String, Integer> refusals = new TreeMap<>();
    List<String> peers = Stream.concat(names.stream(), Stream.of("mill")).toList();
    try (var cluster = new InProcessCluster(folder.resolve("cluster"), peers)) {
      for (int member = 0; member < MEMBERS; member++) {
        var erp =
            new Erp(new Random(member), /* sorts= */ member % 2 == 0, /* tidies= */ member % 4 < 2);
        for (int night = 0; night <= NIGHTS; night++) {
          erp.work(night);
          Result result = cluster.run(names.get(member), erp.export(folder));
          if (result.code() != 0) {
            refusals.merge(erp.explain(result.err()), 1, Integer::sum);
            erp.tidy();
            cluster.run(names.get(member), erp.export(folder, "--allow-removals")).expect(0);
          }
        }
      }
    }
    System.out.printf("Refused, of %d nights: %s%n", MEMBERS * NIGHTS, refusals);
    assertThat(refusals.keySet()).isSubsetOf("lost its last line", "left a declaration");
  }

  /** Twenty products of six lines each, with up to four changes a day. */
  private static final class Erp {
    private final Random random;
    private final boolean sorts;
    private final boolean tidies;
    private final Map<String, List<String>> rows = new LinkedHashMap<>();
    private int number = 100;
    private String lastLine = "";
    private boolean losesLastLine;

    /**
     * @param sorts whether it exports by assembly, or in the order in which lines were made
     * @param tidies whether a declaration leaves the register with its part
     */
    Erp(Random random, boolean sorts, boolean tidies) {
      this.random = random;
      this.sorts = sorts;
      this.tidies = tidies;
      HEADERS.keySet().stream().sorted().forEach(table -> rows.put(table, new ArrayList<>()));
      add("restricted", "svhc,7439-92-1,REACH");
      add("declaration", "*,self,svhc,none,2099-01-01,letter");
      IntStream.range(0, 5).forEach(i -> add("outside", "Vendor " + i));
      IntStream.range(0, 20).forEach(_ -> launch());
    }

    void work(int night) {
      for (int changes = night == 0 ? 0 : random.nextInt(5); changes > 0; changes--) {
        String[] line = any("bom");
        boolean canGo = where("bom", each -> each[0].equals(line[0])).size() > 2;
        switch (random.nextInt(8)) {
          case 0 -> launch();
          case 1 -> addLine(line[0]);
          case 2, 3 -> replace("bom", line, 3, String.valueOf(random.nextInt(1, 13)));
          case 4 -> removeLine(line, canGo);
          case 5 -> {
            removeLine(line, true);
            addLine(line[0]);
          }
          case 6 -> replace("declaration", any("declaration"), 4, (2100 + night) + "-01-01");
          default -> warn();
        }
      }
      IntStream.range(0, 3).forEach(_ -> ship(any("part")[0]));
      if (tidies) {
        tidy();
      }
      losesLastLine =
          !lastLine.isEmpty()
              && rowsOf("bom").stream().noneMatch(line -> line.startsWith(lastLine));
      String last = exported("bom").getLast();
      lastLine = last.substring(0, last.lastIndexOf(',') + 1);
    }

    private void launch() {
      String product = "KIT-" + number++;
      add("part", product);
      IntStream.range(0, 6).forEach(_ -> addLine(product));
    }

    private void addLine(String assembly) {
      String part = "PIN-" + number++;
      String maker = List.of("mill", "self", "Vendor " + random.nextInt(5)).get(random.nextInt(3));
      add("bom", "%s,%s,%s,2".formatted(assembly, part, maker));
      if (!maker.equals("mill")) {
        add("raw", part);
        if (random.nextBoolean()) {
          add("declaration", "%s,%s,svhc,none,2099-01-01,letter".formatted(part, maker));
        }
      }
    }

    /** A part that was recalled stays listed. */
    private void removeLine(String[] line, boolean canGo) {
      if (canGo) {
        rowsOf("bom").remove(String.join(",", line));
        if (where("notice", notice -> notice[1].equals(line[1])).isEmpty()) {
          rowsOf("raw").remove(line[1]);
        }
      }
    }

    private void ship(String product) {
      String serial = "SN-" + number++;
      add("shipment", "%s,%s,Air,2026-01-01".formatted(product, serial));
      for (String[] line :
          where("bom", each -> each[0].equals(product) && each[1].hashCode() % 3 == 0)) {
        add(
            "lot_input",
            "%s,%s,%s,%s,H-%d".formatted(product, serial, line[1], line[2], random.nextInt(1, 30)));
      }
    }

    private void warn() {
      String[] line = any("bom");
      String lot = random.nextInt(4) == 0 ? "*" : "H-" + random.nextInt(1, 30);
      add("notice", "N-%d,%s,%s,%s,cracks,2026-01-01".formatted(number++, line[1], line[2], lot));
    }

    void tidy() {
      strays().forEach(row -> rowsOf("declaration").remove(String.join(",", row)));
    }

    private List<String[]> strays() {
      return where(
          "declaration",
          row ->
              !row[0].equals("*")
                  && where("bom", line -> line[1].equals(row[0])).isEmpty()
                  && where("lot_input", input -> input[2].equals(row[0])).isEmpty()
                  && !(row[1].equals("self") && rowsOf("raw").contains(row[0])));
    }

    String explain(String refusal) {
      if (losesLastLine && refusal.contains("cut short")) {
        return "lost its last line";
      }
      return !strays().isEmpty() && refusal.contains("neither make nor buy")
          ? "left a declaration"
          : refusal;
    }

    Object[] export(Path folder, String... options) throws IOException {
      List<Object> words = new ArrayList<>(List.of("sync"));
      words.addAll(List.of(options));
      for (String table : rows.keySet()) {
        String text = exported(table).stream().map(line -> line + "\n").collect(joining());
        words.add(
            Files.writeString(folder.resolve(table + ".csv"), HEADERS.get(table) + "\n" + text));
      }
      return words.toArray();
    }

    private List<String> exported(String table) {
      return sorts ? rowsOf(table).stream().sorted().toList() : rowsOf(table);
    }

    private List<String> rowsOf(String table) {
      return requireNonNull(rows.get(table));
    }

    private void add(String table, String row) {
      if (!rowsOf(table).contains(row)) {
        rowsOf(table).add(row);
      }
    }

    private void replace(String table, String[] row, int column, String value) {
      int place = rowsOf(table).indexOf(String.join(",", row));
      row[column] = value;
      rowsOf(table).set(place, String.join(",", row));
    }

    private String[] any(String table) {
      return rowsOf(table).get(random.nextInt(rowsOf(table).size())).split(",", -1);
    }

    private List<String[]> where(String table, Predicate<String[]> test) {
      return rowsOf(table).stream().map(row -> row.split(",", -1)).filter(test).toList();
    }
  }
}
