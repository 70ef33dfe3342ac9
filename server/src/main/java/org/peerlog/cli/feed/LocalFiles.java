package org.peerlog.cli.feed;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Input;
import org.peerlog.supply.feed.text.BlockChecksums;

/** The files on a command line. A pipe can be read only once, so it is copied first. */
final class LocalFiles {
  private LocalFiles() {}

  static FeedFiles of(List<Path> files, @Nullable String into, @Nullable Path mapping)
      throws IOException {
    if (into == null && files.stream().anyMatch(LocalFiles::isStandardInput)) {
      throw Failure.badInput("say which relation standard input is for, with --into RELATION");
    }
    List<Input> data = new ArrayList<>();
    for (Path file : files) {
      data.add(input(file));
    }
    return mapping == null
        ? new FeedFiles(data, into, null, _ -> null)
        : new FeedFiles(data, into, input(mapping), name -> regular(mapping.resolveSibling(name)));
  }

  private static Input input(Path file) throws IOException {
    if (isStandardInput(file)) {
      return copy("input", System.in);
    }
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw Failure.badInput(file + " is not a file that can be read; nothing was changed");
    }
    if (regular(file) instanceof Input input) {
      return input;
    }
    try (InputStream in = Files.newInputStream(file)) {
      return copy(file.toString(), in);
    }
  }

  private static @Nullable Input regular(Path file) {
    return Files.isRegularFile(file) && Files.isReadable(file)
        ? new Input(file.toString(), file.toAbsolutePath())
        : null;
  }

  private static Input copy(String name, InputStream in) throws IOException {
    Path copy = Files.createTempFile("peerlog-load", null);
    copy.toFile().deleteOnExit();
    var checksums = new BlockChecksums();
    try (OutputStream out = checksums.recording(Files.newOutputStream(copy))) {
      in.transferTo(out);
    }
    return new Input(name, copy, false, null, checksums);
  }

  private static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }
}
