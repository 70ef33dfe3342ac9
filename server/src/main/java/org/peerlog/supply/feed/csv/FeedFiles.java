package org.peerlog.supply.feed.csv;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The files of one load. A {@link Feed} opens no others.
 *
 * @param into the relation of all the data, or null if their names say
 * @param tables finds a file by the name that the mapping file gives; null if there is none
 */
public record FeedFiles(
    List<Input> data,
    @Nullable String into,
    @Nullable Input mapping,
    Function<String, @Nullable Input> tables) {}
