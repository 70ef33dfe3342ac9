package org.peerlog.peer.copy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.replication.Spool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Spool} in a temporary file, which takes at most half of its disk's spare room. */
final class FileSpool implements Spool {
  private static final Logger LOG = LoggerFactory.getLogger(FileSpool.class);

  private record Frame(int length, long checksum) {}

  private final Path path;
  private final RandomAccessFile file;
  private final Queue<Frame> frames = new ArrayDeque<>();
  private long start;
  private long end;

  FileSpool(Path folder) {
    try {
      path = Files.createTempFile(Files.createDirectories(folder), "catch-up", null);
      file = new RandomAccessFile(path.toFile(), "rw");
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void add(byte[] frame) {
    try {
      if (isEmpty()) {
        start = 0;
        end = 0;
        file.setLength(0);
      }
      if (!DiskReserve.BULK.allows(path, end + frame.length)) {
        throw new IOException("the disk has too little room");
      }
      file.seek(end);
      file.write(frame);
    } catch (IOException e) {
      throw failure(e);
    }
    end += frame.length;
    frames.add(new Frame(frame.length, checksum(frame)));
  }

  @Override
  public boolean isEmpty() {
    return frames.isEmpty();
  }

  @Override
  public byte[] first() {
    var frame = new byte[frames.element().length];
    try {
      file.seek(start);
      file.readFully(frame);
      if (checksum(frame) != frames.element().checksum) {
        throw new IOException(path + " is damaged");
      }
    } catch (IOException e) {
      throw failure(e);
    }
    return frame;
  }

  @Override
  public void removeFirst() {
    start += frames.remove().length;
  }

  private static long checksum(byte[] frame) {
    var checksum = new CRC32C();
    checksum.update(frame);
    return checksum.getValue();
  }

  private static MalformedException failure(IOException cause) {
    return new MalformedException(
        "a large write can't be kept for the replica that is catching up: " + cause.getMessage());
  }

  @Override
  public void close() {
    try {
      file.close();
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("can't delete {}: {}", path, e.getMessage());
    }
  }
}
