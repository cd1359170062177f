"""Input literals for each type, valid and invalid, for the comparison of functions with PostgreSQL."""

TEXT = [
    "", " ", "a", "abc", "ABC def", "  padded  ", "a,b,,c", ",", "b", "é", "Zürich 東京 🎫", "東", "a%c", "_b_",
    "%", "it's", 'say "hi"', "back\\slash", "select", "line\nbreak", "aaa", "aa", "0", "1", "-1", "x1y22z333",
    "k",
]
JSON = [
    "null", "true", "false", "1", "1.50", "-0", "1e3", '"a"', '""', '"\\u00e9\\n\\ud83c\\udfab"', "[]", "{}",
    "[1]", '[1, "a", null, [2, 3], {"k": 1}]', '["a", "b"]', '{"a": 1}',
    '{"b": 2, "a": {"b": [1, 2], "k": null}, "aa": "x"}', ' { "a" : [ 1 , 2 ] , "a" : "last" } ',
    '{"a": {"b": [2]}}', '[[3]]', '{"k": null}',
]
TIMESTAMPS = [
    "2024-02-29 12:34:56.789", "2000-01-01", "1999-12-31 23:59:59.999999", "2023-01-31 00:00",
    "2021-01-03 08:00", "2024-03-10 02:30", "2024-11-03 01:30", "2024-03-09 02:30", "1969-07-20 20:17:40",
    "1850-06-01 12:00", "0044-03-15 10:00 BC", "2100-12-31 13:00", "2024-03-31 18:00",
]

# Values of each type, as arguments of functions.
VALUES = {
    "pg_lsn": ["0/0", "1/a0", "FFFFFFFF/1"],
    "bool": ["t", "f"],
    "int2": ["0", "1", "-1", "2", "7", "-13", "32767", "-32768"],
    "int4": [
        "0", "1", "-1", "2", "3", "-2", "5", "12", "-13", "65", "233", "2024", "2147483647", "-2147483648",
    ],
    "int8": [
        "0", "1", "-1", "3", "20", "-77", "10239", "4294967296", "9223372036854775807",
        "-9223372036854775808",
    ],
    "float4": [
        "0", "-0", "1", "-1.5", "0.1", "2.5", "1234567", "3e38", "1e-38", "NaN", "Infinity", "-Infinity",
    ],
    "float8": [
        "0", "-0", "1", "-1", "0.1", "0.5", "2.5", "-3.5", "7", "59.9999999", "1234.5678", "1e15", "1e-5",
        "1e308", "1e-308", "NaN", "Infinity", "-Infinity",
    ],
    "numeric": [
        "0", "0.00", "1", "-1", "2", "0.5", "-2.5", "10", "1.05", "99.995", "0.000012345", "1234.5678",
        "10000", "100", "9223372036854775807", "-9223372036854775808", "123456789012345678901234567890.123",
        "1e-130", "NaN", "Infinity", "-Infinity",
    ],
    "text": TEXT,
    "varchar": TEXT,
    "bpchar": ["", "a", "a  ", "ab ", "é ", " a"],
    "name": ["a", "abc", "utf8", "n" * 70],
    "char": ["a", "Z", ""],
    "oid": ["0", "23", "1043", "1015", "1700", "1184", "1042", "4294967295"],
    "bytea": ["", "\\x00", "\\x0001ff", "abc", "b", "\\\\\\001", "x" * 60],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000-0000-0000-0000-000000000001"],
    "inet": ["10.0.0.1", "10.1.0.0/16", "10.0.0.0/8", "::1", "2001:db8::/32"],
    "date": [
        "2024-02-29", "2000-01-01", "1999-12-31", "2021-01-03", "0001-01-01", "0001-12-31 BC", "infinity",
        "-infinity",
    ],
    "time": ["00:00", "24:00", "12:34:56.789", "23:59:59.999999", "01:00"],
    "timetz": ["00:00+00", "12:34:56.789+05:30", "23:00-08", "07:00+00"],
    "timestamp": TIMESTAMPS + ["infinity", "-infinity"],
    "timestamptz": TIMESTAMPS + ["2024-11-03 01:30-04", "infinity", "-infinity"],
    "interval": [
        "0", "1 day", "24 hours", "1 mon", "30 days", "-1 mon 3 days", "1 year 2 mons 3 days 04:05:06.789",
        "-3 days 100:00:00", "1 mon -00:00:01", "15 min", "-0.000001 s", "-14 mons", "1234 years",
    ],
    "json": JSON,
    "jsonb": JSON,
    "_int4": ["{}", "{1}", "{1,2,3}", "{3,NULL,1}", "{{1,2},{3,4}}", "[0:1]={2,2}", "{2,1}"],
    "_text": [
        "{}", "{a}", "{a,b}", "{a,b,0}", "{a,b,-1}", "{a,b,9}", "{0}", "{3,1}", "{-9}", "{z}",
        '{"",NULL,"null","a b"}',
    ],
    "_numeric": ["{1.0,2.50}", "{1,2.5}", "{NaN}"],
}

DATETIME_SPELLINGS = [
    "2024-01-08", " 2024-1-8 ", "20240108", "240108", "1/8/2024", "01/08/24", "2024/01/08", "1-8-2024",
    "01.08.2024", "January 8, 2024", "jan 8 24", "8 Jan 2024", "08-JAN-2024", "2024-Jan-08", "Jan-08-2024",
    "08-Jan-99", "2024.008", "J2451187", "2024-01-08T04:05:06Z", "2024-01-08t04:05:06.123456789+05:30",
    "20240108T040506", "20240108 0405", "2024-01-08 04:05:06 -0800", "2024-01-08 04:05-8",
    "2024-01-08 04:05:06+05:30:15", "2024-01-08 4:05 PM", "2024-01-08 12:00am", "2024-01-08 13:00 pm",
    "Mon, 08 Jan 2024 04:05:06 GMT", "Mon Jan 8 04:05:06 2024 PST", "Monday, September 9, 2024 at 7:30 pm",
    "2024-07-08 04:05 europe/berlin", "2024-07-08 04:05 CEST", "2024-01-08 04:05 UTC+3",
    "2024-01-08 04:05 Mars/Olympus", "2024-01-08 04:05 nonsense", "2024-01-08 24:00:00",
    "2024-01-08 24:00:01", "2024-01-08 23:59:60", "2024-01-08 04:60", "2024-01-08 04:05+16", "2023-02-29",
    "2024-13-01", "13/01/2024", "0000-01-01", "0099-01-08 BC", "4714-11-24 BC", "4714-11-23 BC",
    "294276-12-31", "294277-01-01", "5874897-12-31", "5874898-01-01", "epoch", "Infinity", "-INFINITY", "",
    "x", "2024", "2024-01", "2024-01-08 +02", "04:05", "04:05:06.5", "040506", "4:05 pm", "04:05:06-07",
    "04:05 PST", "allballs", "25:00", "T04:05", "05:06.5",
]
NUMBER_SPELLINGS = [
    "0", "-0", "+5", " 42 ", "\t7\n", "007", "", "-", "+-1", "1 2", "1.", ".5", ".", "1.50", "1e2", "1E+2",
    "1.5e-3", "1e", "1_000", "32768", "-32769", "2147483648", "4294967296", "9223372036854775808", "1e39",
    "1e-46", "1e309", "4e-324", "1e-400", "nan", "-inf", "+Infinity", "infinite", "0.0001", "100000",
    "1000000", "123456789012345", "999.995", "1e131072",
]
STRING_SPELLINGS = ["", "ab", "abc", "abcd", "abc   ", "äöü", "äöüß"]
ARRAY_SPELLINGS = [
    "{}", " { 1 , 2 } ", '{"1",NULL,null}', "{{1},{2}}", "{{1},{2,3}}", "{1,{2}}", "{{1},2}", "{1,}", "{,}",
    "{1", "1", "{1}x", "[2:3]={1,2}", "[2]={1,2}", "[1:3]={1,2}", "[3:2]={1}", '{a b,"c\\"d",e\\,f,\\NULL}',
    '{"a"b}', "{{{{{{{1}}}}}}}", "{{}}",
]
JSON_SPELLINGS = JSON + [
    "", "{", "[1,]", '{"a"}', "{a:1}", "01", "1.", "-", "tru", "nullx", "1 2", '"\\x"', '"\\u12"', '"\t"',
    "'a'", '"\\/"', '"\\u0001"', "[" * 200 + "]" * 200,
]
INTERVAL_SPELLINGS = [
    "1", "1.5", "90 minutes", "1.5 hours", "1.5 days", "1.5 weeks", "1.55 months", "1.55 years", "2h30m",
    "1d 2h", "@ 1 day ago", "1 DAY, 2 Hours", "-1 day +2:03", "- 1 day", "1-2", "-1-2 3 -4:05:06", "1-12",
    "3 4:05", "4:05.5", "100:00:00", "1:60", "1 decade 1 century 1 millennium", "5 ms 5 us", "0.0000005 s",
    "1 day 1 day", "1 day 5", "1 2", "1 fortnight", "day", "", "P1Y2M3DT4H5M6.5S", "P1W", "PT36H", "P-1.5D",
    "P0001-02-03T04:05:06", "P", "P1X", "2147483648 days", "179000000 years", "9223372036854775807 us",
    "2562047789 hours", "1 quarter", "2024-02-29", "12:34:56.789",
]

# Spellings for the input function of each type name.
SPELLINGS = {
    "bool": ["t", "TRUE", " yes ", "y", "on", "o", "of", "OFF", "n", "fal", "1", "0", "2", "", "truee"],
    "bytea": ["\\x", "\\xDE ad", "\\xa", "\\xzz", "a\\000", "\\400", "\\1", "\\", "é"],
    "uuid": [
        "A0EEBC999C0B4EF8BB6D6BB9BD380A11", "{a0eebc99-9c0b4ef8-bb6d6bb9-bd380a11}", "a0eebc99",
        "a0-eebc999c0b4ef8bb6d6bb9bd380a11",
    ],
    "inet": ["1.2.3.4/32", "1.2.3.4/33", "::ffff:1.2.3.4", "1.2.3.256", "x"],
    "regtype": [
        "int", "integer[]", "character varying(3)", "double precision", "timestamptz", "pg_catalog.int8",
        '"char"', "char", "23",
    ],
    "int2vector": ["", "1 2 3"],
    **dict.fromkeys(["int2", "int4", "int8", "oid", "float4", "float8"], NUMBER_SPELLINGS),
    **dict.fromkeys(["numeric", "numeric(5,2)", "numeric(2,-2)"], NUMBER_SPELLINGS),
    **dict.fromkeys(["date", "time", "timestamp", "timestamptz"], DATETIME_SPELLINGS),
    **dict.fromkeys(["timestamp(0)", "time(2)"], DATETIME_SPELLINGS),
    **dict.fromkeys(["interval", "interval(1)"], INTERVAL_SPELLINGS),
    **dict.fromkeys(["interval year", "interval day to minute"], INTERVAL_SPELLINGS),
    **dict.fromkeys(["varchar(3)", "char(3)", "name"], STRING_SPELLINGS),
    **dict.fromkeys(["_int4", "_text"], ARRAY_SPELLINGS),
    "json": JSON_SPELLINGS,
    "jsonb": JSON_SPELLINGS + ['"\\u0000"', '"\\ud83c"'],
}

UNITS = """
    microseconds milliseconds second minute hour day week month quarter YEAR decade century millennium dow
    isodow doy isoyear epoch timezone timezone_hour timezone_minute fortnight
""".split()
ZONES = ["UTC", "America/New_York", "asia/kolkata", "PST", "UTC+3", "+05:30", "Nowhere/City"]
LIKE_PATTERNS = [
    "", "%", "_", "a%", "%c", "%b%", "a_c", "%東_%", "A%", "a\\%c", "%a%a", "__", "%_", "abc", "a ", "%\\\\%",
]
EXPRESSIONS = [
    "", "a", "^a", "c$", "a|aa", "(a)(x)?", "[a-c]+", "\\d+", "\\s*", "^(.)(.*?)$", "[[:upper:]]", "\\mdef",
    "東.", ",", "e.b", "(?i)abc", "(", "a{2}", "É+", "[^a]",
]
DATETIME_TEMPLATES = [
    "YYYY-MM-DD HH24:MI:SS.US", "FMDay, FMDDth FMMonth YYYY", "Dy DY dy Mon MON mon", "Month|Day|",
    "HH12:MI am P.M.", "IYYY-IW-ID IDDD", "YY Y Q WW W D DDD J CC", "MS FF2 SSSS", 'TZ OF TZH:TZM "at" BC',
    "RM rm", "", "HH24:MI",
]
NUMBER_TEMPLATES = [
    "999", "000", "9,999.99", "FM9,999.99", "FM990.00", "0999.9", "S9999", "9999S", "9999MI", "FM9999MI",
    "99.99", ".99", "FM999999999.00", '"No. "FM000000', "9G999D00", "$999.00",
]
TEMPLATE_INPUTS = [
    ("2024-02-29", "YYYY-MM-DD"), ("2023-02-29", "YYYY-MM-DD"), ("20240108", "YYYYMMDD"),
    ("8 jan 24", "DD Mon YY"), ("March  5, 1999", "Month DD, YYYY"),
    ("08/01/2024 4:05 pm", "DD.MM.YYYY HH12:MI AM"), ("2024-1-8 23:59:58.12", "YYYY-MM-DD HH24:MI:SS.MS"),
    ("2024-01-08T10:00 -05:30", 'YYYY-MM-DD"T"HH24:MI TZH:TZM'), ("2024 060", "YYYY DDD"),
    ("2020-53-7", "IYYY-IW-ID"), ("2024", "YYYY-MM-DD"), ("x", "YYYY"), ("2024-13", "YYYY-MM"),
    ("13:00", "HH:MI"), ("", ""), ("44 BC", "YYYY BC"),
]
