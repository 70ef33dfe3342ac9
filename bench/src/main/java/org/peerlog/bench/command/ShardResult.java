package org.peerlog.bench.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.report.Json;
import org.peerlog.bench.report.Result;

/** One driver's result file: gzipped JSON, about 30 bytes for each audit. */
record ShardResult(Setup setup, long startAt, Schedule.Shard shard, Result result) {
  static ShardResult read(Path file) throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return Json.MAPPER.readValue(in, ShardResult.class);
    } catch (IOException e) {
      throw new IOException(file + " is not a result that --out saved: " + e, e);
    }
  }

  void write(Path file) throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      Json.MAPPER.writeValue(out, this);
    }
  }
}
