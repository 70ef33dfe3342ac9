package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastRunTest {
  @TempDir Path folder;

  @Test
  void aCopyOnTheSameMachineStartsOnlyOnceTheOriginalHasDied() throws IOException {
    try (var _ = lock("copy")) {
      try (var _ = lock("original")) {
        var _ = run("one", "original").begin();
        assertThatThrownBy(run("one", "copy")::begin).hasMessageContaining("already running");
      }
      run("one", "copy").begin().close();
    }
  }

  @Test
  void aCopyOnAnotherMachineStartsOnlyOnItsOperatorsWord() throws IOException {
    try (var _ = run("one", "data").begin()) {
      assertThatThrownBy(run("two", "data")::begin).hasMessageContaining("may still be running");
    }
    assertThatThrownBy(run("two", "data")::begin).hasMessageContaining("may still be running");
    Files.delete(folder.resolve("last-run.txt"));
    run("two", "data").begin().close();
  }

  @Test
  void aCloneWithTheSameIdIsKnownByItsNetworkCard() throws IOException {
    var _ = run(machineWith("eth0 aa"), "data").begin();
    assertThatThrownBy(run(machineWith("eth0 bb"), "data")::begin)
        .hasMessageContaining("may still be running");
  }

  @Test
  void aMachineStaysItselfWhileCardsAndVirtualInterfacesComeAndGo() throws IOException {
    for (String now : List.of("eth0 aa,veth 11", "eth1 aa,eth0 bb", "veth 22", "veth 33")) {
      LastRun run = run(machineWith(now), "data");
      assertThatCode(run::begin).as(now).doesNotThrowAnyException();
    }
  }

  @Test
  void theFileOfTheLastReleaseStillGuards() throws IOException {
    Files.writeString(folder.resolve("last-run.txt"), "key\none\n/data\nstopped\n");
    assertThatThrownBy(run("two", "data")::begin).hasMessageContaining("another machine");
    run(machineWith("eth0 aa"), "data").begin().close();
  }

  private MachineIdentity machineWith(String interfaces) throws IOException {
    Path root = Files.createTempDirectory(folder, "root");
    Files.writeString(Files.createDirectory(root.resolve("etc")).resolve("machine-id"), "one\n");
    for (String each : interfaces.split(",", -1)) {
      Path card = Files.createDirectories(root.resolve("sys/class/net/" + each.substring(0, 4)));
      Files.writeString(card.resolve("address"), each.substring(5) + "\n");
      Files.writeString(card.resolve("addr_assign_type"), "0\n");
      if (each.startsWith("eth")) {
        Files.createDirectory(card.resolve("device"));
      }
    }
    return MachineIdentity.read(root);
  }

  private DataFolderLock lock(String data) {
    return DataFolderLock.take(folder.resolve(data), folder.resolve("pid"));
  }

  private LastRun run(String machine, String data) {
    return run(new MachineIdentity(machine, List.of()), data);
  }

  private LastRun run(MachineIdentity machine, String data) {
    return new LastRun(folder.resolve("last-run.txt"), "key", machine, folder.resolve(data));
  }
}
