/**
 * Text to rules, one statement at a time, by the grammar in {@code Datalog.g4}. Start at {@link
 * org.peerlog.datalog.language.parser.StatementParser}.
 */
package org.peerlog.datalog.language.parser;
