package org.peerlog.peer.store.rocks.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The length and checksum that a database's manifest had once it was open.
 *
 * <p>RocksDB takes a manifest that ends early for one that a crash tore. It forgets the newest
 * tables and replays its logs regardless, which leaves a silent hole in the facts. Each log names
 * the one before, which shows the gap; but the first after a start names none. So what the start
 * wrote to the manifest is checked here.
 */
final class ManifestSeal {
  private static final String FILE = "SEAL";
  private static final Pattern TEXT = Pattern.compile("(MANIFEST-\\d+) (\\d{1,9}) (\\d{1,10})\n");

  private ManifestSeal() {}

  /** The seal is not synced, so power loss may leave none, or an earlier manifest's. */
  static boolean isBroken(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    Matcher seal = TEXT.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    if (!seal.matches() || !Files.exists(folder.resolve(seal.group(1)))) {
      return false;
    }
    byte[] manifest = Files.readAllBytes(folder.resolve(seal.group(1)));
    int length = Integer.parseInt(seal.group(2));
    return manifest.length < length || checksum(manifest, length) != Long.parseLong(seal.group(3));
  }

  static void renew(Path folder) throws IOException {
    String name = Files.readString(folder.resolve("CURRENT"), ISO_8859_1).strip();
    byte[] manifest = Files.readAllBytes(folder.resolve(name));
    StoreFolder.sync(folder.resolve(name)); // A merge may have added to it already.
    Path file = folder.resolve(FILE);
    Files.deleteIfExists(file); // A new file, so that a crash can't mix the old text with the new.
    Files.writeString(
        file, name + " " + manifest.length + " " + checksum(manifest, manifest.length) + "\n");
  }

  private static long checksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
