package org.peerlog.peer.store.rocks.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedFileTest {
  @Test
  void interruptsFailNoReadAndAreNotLost(@TempDir Path folder) throws Exception {
    byte[] bytes = new byte[64 << 10];
    new SplittableRandom(1).nextBytes(bytes);
    var file = new SharedFile(Files.write(folder.resolve("index"), bytes));
    var reads =
        new FutureTask<>(
            () -> {
              for (int interrupts = 0; interrupts < 500; ) {
                var read = ByteBuffer.allocate(bytes.length);
                HashIndex.readFully(file::read, read, 0);
                assertThat(read.array()).isEqualTo(bytes);
                interrupts += Thread.interrupted() ? 1 : 0;
              }
              return true;
            });
    Thread reader = Thread.ofPlatform().start(reads);
    while (!reads.isDone()) {
      reader.interrupt();
      HashIndex.readFully(file::read, ByteBuffer.allocate(bytes.length), 0);
    }
    assertThat(reads.get()).isTrue();

    file.close();
    assertThatThrownBy(() -> file.read(ByteBuffer.allocate(1), 0))
        .isInstanceOf(ClosedChannelException.class);
  }
}
