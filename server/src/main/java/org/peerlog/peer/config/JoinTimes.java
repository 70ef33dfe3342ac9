package org.peerlog.peer.config;

import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When this node first saw each member. Those in its first directory have always been there, and so
 * have all if the file is lost.
 */
public final class JoinTimes {
  private static final String FILE = "joined.txt";
  private static final Logger LOG = LoggerFactory.getLogger(JoinTimes.class);

  private final Path file;
  private final InstantSource clock;

  /** By the number of the peer, which is never given twice. */
  private final Map<Integer, Long> millis = new ConcurrentHashMap<>();

  public JoinTimes(Path folder, Directory present, InstantSource clock) {
    this.file = folder.resolve(FILE);
    this.clock = clock;
    try {
      for (String line :
          Files.exists(file) ? TextFiles.read(file).lines().toList() : List.<String>of()) {
        String[] words = line.split(" ", 2);
        millis.put(Integer.parseInt(words[0]), Long.parseLong(words[1]));
      }
    } catch (ConfigException | NumberFormatException | IndexOutOfBoundsException e) {
      LOG.warn("Beginning {} anew, since it can't be read: {}", file, e.getMessage());
      millis.clear();
    }
    note(present, millis.isEmpty() ? 0 : clock.millis());
  }

  public void follow(Directory directory) {
    note(directory, clock.millis());
  }

  /** Since 1970, or 0 for a member that has always been there. */
  public long millisOf(Peer peer) {
    return millis.getOrDefault(peer.id(), Long.MAX_VALUE);
  }

  private synchronized void note(Directory directory, long now) {
    int known = millis.size();
    directory.peers().forEach(peer -> millis.putIfAbsent(peer.id(), now));
    if (millis.size() == known) {
      return;
    }
    try {
      TextFiles.replace(
          file,
          new TreeMap<>(millis)
              .entrySet().stream()
                  .map(each -> each.getKey() + " " + each.getValue() + "\n")
                  .collect(joining()));
    } catch (ConfigException e) {
      LOG.warn("When members joined is not saved: {}", e.getMessage());
    }
  }
}
