package org.peerlog.acceptance.harness;

import java.io.IOException;
import java.nio.file.Path;

/** A C library that a test preloads into a node, to watch or spoil its system calls. */
public final class Shim {
  private static final Path SOURCES =
      Launcher.ROOT.resolve("acceptance/src/test/resources/org/peerlog/acceptance");

  private Shim() {}

  /** Returns the value for {@code LD_PRELOAD}. The source is named as in "disk/bad-disk.c". */
  public static Path compile(String source, Path scratch) throws IOException, InterruptedException {
    Path library = scratch.resolve(Path.of(source).getFileName() + ".so");
    String path = SOURCES.resolve(source).toString();
    Launcher.run(
            new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), path, "-ldl"))
        .expect(0);
    return library;
  }
}
