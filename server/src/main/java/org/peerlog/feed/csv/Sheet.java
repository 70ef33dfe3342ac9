package org.peerlog.feed.csv;

import java.util.List;
import org.peerlog.language.ast.Declaration.Column;

/** One file, to be read as one relation or one of the mapping file's tables. */
record Sheet(Input input, String relation, List<Column> columns, Layout layout) {}
