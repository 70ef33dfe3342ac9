package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.value.Invariants.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.KnownBug;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.csv.Feed;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Input;

class IndentedBillMemoryTest {
  private static final Program RULES = Program.parse(StandardRules.text());
  private static final Value ACME = Value.of("acme");

  @Test
  @KnownBug(id = "B1391", cause = "a hash of each finished assembly's lines stays in memory")
  void tenTimesTheAssembliesNeedNoMoreMemory(@TempDir Path folder) throws IOException {
    assertThat(bytesCharged(folder, 100_000)).isLessThan(2 * bytesCharged(folder, 10_000));
  }

  private static long bytesCharged(Path folder, int assemblies) throws IOException {
    var text = new StringBuilder("level,part,supplier,quantity\n");
    for (int i = 0; i < assemblies; i++) {
      text.append("0,A").append(i).append(",,\n1,P,acme,1\n");
    }
    var bill = new Input("bom.csv", Files.writeString(folder.resolve("bill"), text));
    Path keys = Files.writeString(folder.resolve("mapping"), "bom { columns.level = level }");
    var files = new FeedFiles(List.of(bill), null, new Input("erp.conf", keys), _ -> null);
    var charged = new AtomicLong();
    Fuel.runPaidBy((_, bytes) -> charged.addAndGet(bytes), () -> read(files));
    return charged.get();
  }

  private static void read(FeedFiles files) {
    var feed = new Feed(RULES, ACME, Set.of(ACME), Date.of(LocalDate.of(2027, 1, 4)), true);
    try {
      check(feed.read(files, (_, _, _) -> (_, _) -> {}), "the bill was refused");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
