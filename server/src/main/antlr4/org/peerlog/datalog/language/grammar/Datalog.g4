// The rule language; docs/language.md is its reference. No decision looks more than nine tokens
// ahead or needs to know its caller, so ANTLR's fast SLL prediction is exact for it.
grammar Datalog;

// A text is read one statement at a time, so that no tree of a whole program is ever held.
statement
    : '.' (declaration | index | callMode | export) '.'
    | clause '.'
    | goal '.'
    ;

declaration : 'decl' name '(' (column (',' column)*)? ')' ;
column      : columnName ':' name (EQUAL term)? ;
columnName  : name | VARIABLE ;
index       : 'index' name '(' columnName (',' columnName)* ')' ;
callMode    : 'mode' name '(' (marks+=(PLUS | QUESTION) (',' marks+=(PLUS | QUESTION))*)? ')' ;
export      : 'export' name (',' name)* ('to' reader (',' reader)*)? ;
reader      : SELF | peerName ;
peerName    : name | STRING ;

clause : head (':-' body)? ;
head   : name arguments ;
goal   : '?-' body (ORDER BY sortKey (',' sortKey)*)? (LIMIT limit=(INTEGER | PARAMETER))? ;
body   : literal (',' literal)* ;

sortKey : VARIABLE (ASC | DESC)? ;

// A test of two plain terms is parsed as an atom, since the program may have such a relation.
literal : NOT? (atom | test) | aggregate | comparison ;

atom      : name ('@' peer)? arguments ;
test      : TEST '(' sum ',' sum ')' ;
peer      : VARIABLE | PARAMETER | SELF | peerName ;
arguments : '(' (term (',' term)*)? ')' ;
term      : MINUS (INTEGER | DECIMAL) | operand ;
operand   : VARIABLE | PARAMETER | INTEGER | DECIMAL | DATE | STRING | SELF | TODAY | name ;

aggregate  : term EQUAL name '{' term (',' term)* ':' body '}' ;
comparison : sum operator=(EQUAL | NOT_EQUAL | LESS | AT_MOST | GREATER | AT_LEAST) sum ;
sum        : product (operators+=(PLUS | MINUS) product)* ;
product    : factor (operators+=(TIMES | DIVIDE) factor)* ;
factor     : MINUS factor | '(' sum ')' | call | operand ;
call       : FUNCTION '(' sum (',' sum)? ')' ;

// Only `not`, `self` and `today` are reserved.
name
    : NAME | FUNCTION | TEST | DECL | INDEX | MODE | EXPORT | TO | ORDER | BY | ASC | DESC | LIMIT
    ;

NOT    : 'not' ;
SELF   : 'self' ;
TODAY  : 'today' ;
DECL   : 'decl' ;
INDEX  : 'index' ;
MODE   : 'mode' ;
EXPORT : 'export' ;
TO     : 'to' ;
ORDER  : 'order' ;
BY     : 'by' ;
ASC    : 'asc' ;
DESC   : 'desc' ;
LIMIT  : 'limit' ;

FUNCTION : 'ratio' | 'lower' | 'upper' | 'trim' | 'concat' | 'text' ;
TEST     : 'starts_with' | 'contains' ;

IF          : ':-' ;
ASK         : '?-' ;
QUESTION    : '?' ;
DOT         : '.' ;
COMMA       : ',' ;
COLON       : ':' ;
AT          : '@' ;
OPEN        : '(' ;
CLOSE       : ')' ;
OPEN_BRACE  : '{' ;
CLOSE_BRACE : '}' ;
EQUAL       : '=' ;
NOT_EQUAL   : '!=' ;
LESS        : '<' ;
AT_MOST     : '<=' ;
GREATER     : '>' ;
AT_LEAST    : '>=' ;
PLUS        : '+' ;
MINUS       : '-' ;
TIMES       : '*' ;
DIVIDE      : '/' ;

NAME     : [a-z] [a-zA-Z0-9_]* ;
VARIABLE : [A-Z_] [a-zA-Z0-9_]* ;
INTEGER  : [0-9]+ ;
DECIMAL  : [0-9]+ '.' [0-9]+ ;
// Wider than a valid date, so that 2027-4-4 is refused rather than taken for a subtraction.
DATE     : [0-9] [0-9] [0-9] [0-9] '-' [0-9] [0-9]? '-' [0-9] [0-9]? ;
STRING   : '"' CHARACTER* '"' ;

PARAMETER : '$' [a-zA-Z_] [a-zA-Z0-9_]* ;

COMMENT : '%' ~[\r\n]* -> skip ;
SPACE   : [ \t\r\n\f\uFEFF]+ -> skip ;

// No rule accepts these. They are tokens so that the parser can say what is wrong with them.
OPEN_STRING : '"' CHARACTER* ;
STRAY       : . ;

fragment CHARACTER : ~["\\\r\n] | '\\' ~[\r\n] ;
