/**
 * Turns CSV files as people save them into the rows of one load, for the command line and for a
 * node. Start with {@link org.peerlog.supply.feed.csv.Feed}. A file passes through {@code CsvFile}
 * (fields), {@code RowReader} (values, by the {@code Mapping}) and {@code SheetReader} (the tables,
 * and the levels of an indented bill). {@code ColumnContract} accounts for the columns that are not
 * read. Checks that need the stored facts are in {@code supply.gate}.
 */
package org.peerlog.supply.feed.csv;
