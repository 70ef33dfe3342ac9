package org.peerlog.supply.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.KnownBug;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

/** A screen reads a value that may be several both whole and by its items. */
class ListedValuesTest {
  private static final List<String> COUNTRIES =
      List.of("DE", "USA", "North Korea", "Japan", "Iran");
  private static InProcessCluster cluster;
  private static PeerClient acme;
  private static int topics;

  @BeforeAll
  static void found(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder, List.of("acme"));
    acme = cluster.owner("acme");
    acme.installRules(StandardRules.text());
    acme.write(new Changes().add("part", "PIN").add("raw", "PIN").add("product", "PIN"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** Each row's status and note. */
  private static List<String> screen(String declared, String... restricted) throws IOException {
    String topic = "topic " + ++topics;
    var rows = new Changes().add("declaration", "PIN", "acme", topic, declared, "2099-01-01", "D");
    for (String value : restricted) {
      rows.add("restricted", topic, value, "ours");
    }
    acme.write(rows);
    Answer answer = acme.ask(Query.ofForm("screen").with("topic", topic));
    var _ = answer.requireComplete();
    return answer.rows().stream().map(row -> (row.get(4) + " " + row.get(7)).strip()).toList();
  }

  @Test
  void aListOnEitherSideCountsAsItsItemsWould() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 20; round++) {
      List<String> all = new ArrayList<>(COUNTRIES);
      Collections.shuffle(all, random);
      List<String> items = all.subList(0, random.nextInt(2, 4));
      String list = String.join(List.of(", ", ",", " / ", "|").get(random.nextInt(4)), items);
      String one = COUNTRIES.get(random.nextInt(COUNTRIES.size()));
      int findings = items.contains(one) ? 1 : 0;
      assertThat(screen(one, list)).as(one + " against " + list).hasSize(findings);
      assertThat(screen(list, one)).as(list + " against " + one).hasSize(findings);
    }
  }

  @Test
  void aRowSaysIfItRestsOnAnItem() throws IOException {
    assertThat(screen("cn", "DE, USA, CN"))
        .containsExactly(
            "restricted the list has \"DE, USA, CN\", and one of the two may be several values");
    assertThat(screen("cn", "DE, USA, CN", "CN")).containsExactly("restricted");
  }

  @Test
  void twoNamesThatEndAlikeDoNotMatch() throws IOException {
    assertThat(screen("BYD Co., Ltd", "ABC Technology Co., Ltd")).isEmpty();
    assertThat(screen("BYD Co., Ltd", "BYD CO., LTD")).containsExactly("restricted");
  }

  @Test
  @KnownBug(id = "B3842", cause = "they share an item, as two firms' names do")
  void twoListsThatShareAnItemMatch() throws IOException {
    assertThat(screen("DE, USA, CN", "Iran, CN")).hasSize(1);
  }

  @Test
  @KnownBug(id = "B3842", cause = "it has the shape of two codes")
  void aNameOfTwoShortWordsIsTaken() {
    assertThatCode(() -> screen("XYZ, LLC", "XYZ, LLC")).doesNotThrowAnyException();
  }
}
