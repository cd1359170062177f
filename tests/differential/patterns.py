"""Random regular expressions, SIMILAR TO and LIKE patterns, and templates of dates and numbers."""

import random
import re

TEXT_CHARACTERS = "aaaabbbcAB1_ -.\néÉ€"
REGEX_ATOMS = [*"aaabbbc.1 éÉ", r"\w", r"\W", r"\d", r"\s", r"\S", r"\n", r"\.", r"\u00e9", r"\141"]
REGEX_ATOMS += "[ab] [^a] [a-c1] []a] [a-] [[:alpha:]_] [^[:upper:]] [[:punct:]] [[.a.]-c] [[=a=]]".split()
REGEX_ATOMS += [r"[\w-]", r"[^\W1]", r"[\x0080-\xFFFF]", "[à-ÿ]"]
REGEX_CONSTRAINTS = ["^", "$", r"\m", r"\M", r"\y", r"\Y", r"\A", r"\Z"]
QUANTIFIERS = ["*", "*", "+", "+", "?", "{2}", "{0,2}", "{1,2}", "{2,}", "{1,1}", "{1}"]
SIMILAR_PARTS = [
    *"aabb%%_.|*+?é",
    "(a|b)",
    "(ab)*",
    "[ab]",
    "[^a]",
    "[[:alnum:]_]+",
    "[]_]",
    "[%]",
    "{2}",
    "#%",
    "#d",
]
SEPARATORS = ["", "", " ", " ", "-", "/", ":", ", ", "  ", '"T"', '" at "', "x", "é", '\\"']
# A template has at most one pattern of each group, because PostgreSQL compares repeated fields erratically.
TIME_PATTERNS = [
    ["HH24", "HH", "HH12"],
    ["MI"],
    ["SS"],
    ["SSSS", "SSSSS"],
    ["MS"],
    ["US", "FF1", "FF3", "FF5"],
    ["AM", "p.m."],
]
INTERVAL_PATTERNS = [
    ["YYYY", "YYY", "YY", "Y", "Y,YYY"],
    ["MM", "RM", "rm"],
    ["DD"],
    ["DDD"],
    ["WW"],
    ["W"],
    ["CC"],
    ["Q"],
]
GREGORIAN_PATTERNS = [
    ["YYYY", "yyyy", "YYY", "YY", "Y", "Y,YYY"],
    ["MM", "Mon", "MONTH", "month", "RM"],
    ["DD", "DD", "DDD", "WW", "W"],
    ["Day", "DY", "D"],
    ["BC", "a.d."],
    ["CC", "Q"],
]
ISO_PATTERNS = [["IYYY", "IYY", "IY", "I", "YYYY"], ["IW", "IDDD", "J"], ["ID", "Dy"]]
ZONE_PATTERNS = [["TZH"], ["TZM"]]


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


class PatternGenerator:
    def __init__(self, generator: random.Random) -> None:
        self._random = generator
        self._group_count = 0
        self._closed_groups: list[int] = []

    def generate_statement(self) -> str:
        generate = self._random.choice(
            [
                self._generate_regex_call,
                self._generate_regex_call,
                self._generate_regex_call,
                self._generate_similar_call,
                self._generate_like_call,
                self._generate_datetime_call,
                self._generate_datetime_call,
                self._generate_number_call,
                self._generate_number_call,
            ]
        )
        return f"SELECT {generate()}"

    def _join_choices(self, parts: str | list[str], max_count: int) -> str:
        return "".join(self._random.choices(parts, k=self._random.randint(0, max_count)))

    def _generate_text(self) -> str:
        return quote_text(self._join_choices(self._random.choice(["ab", "aabc", TEXT_CHARACTERS]), 10))

    def _generate_regex(self, depth: int, is_lookaround: bool = False) -> str:
        return "|".join(
            "".join(
                self._generate_regex_term(depth, is_lookaround) for _ in range(self._random.randint(1, 3))
            )
            for _ in range(self._random.choice([1, 1, 1, 2, 3]))
        )

    def _generate_regex_term(self, depth: int, is_lookaround: bool) -> str:
        choice = self._random.random()
        if choice < 0.08:
            return self._random.choice(REGEX_CONSTRAINTS)
        if choice < 0.12 and depth > 0:
            return f"(?{self._random.choice(['=', '!', '<=', '<!'])}{self._generate_regex(depth - 1, True)})"
        if choice < 0.2 and depth > 0:
            atom = f"(?:{self._generate_regex(depth - 1, is_lookaround)})"
        elif choice < 0.55 and depth > 0 and not is_lookaround:
            self._group_count += 1
            number = self._group_count
            atom = f"({self._generate_regex(depth - 1)})"
            self._closed_groups.append(number)
        elif choice > 0.95 and self._closed_groups and not is_lookaround:
            atom = f"\\{self._random.choice(self._closed_groups)}"
        else:
            atom = self._random.choice(self._random.choice([REGEX_ATOMS, list("aab.")]))
        if self._random.random() < 0.5:
            atom += self._random.choice(QUANTIFIERS) + self._random.choice(["", "", "?"])
        return atom

    def _generate_regex_call(self) -> str:
        self._group_count, self._closed_groups = 0, []
        pattern = self._generate_regex(self._random.randint(0, 2))
        if self._random.random() < 0.1:
            offset = self._random.randint(0, len(pattern))
            pattern = pattern[:offset] + self._random.choice("()]{}*?\\|-^,") + pattern[offset:]
            # Named collating elements and the basic syntax are not supported.
            pattern = re.sub(r"\[[.=]", "[", pattern).replace("(?b", "(?a")
        arguments = f"{self._generate_text()}, {quote_text(pattern)}"
        flags = self._random.choice(["", "", "", "i", "n", "w", "p", "x"])
        return self._random.choice(
            [
                f"regexp_match({arguments}, '{flags}')::text",
                f"regexp_replace({arguments}, '<\\&|\\1|\\2>', 'g{flags}')",
                f"regexp_like({arguments}, '{flags}')",
            ]
        )

    def _generate_similar_call(self) -> str:
        parts = [self._join_choices(SIMILAR_PARTS, 3) for _ in range(3)]
        if self._random.random() < 0.5:
            return f"{self._generate_text()} SIMILAR TO {quote_text('%'.join(parts))} ESCAPE '#'"
        pattern = '#"'.join(parts) + "%"
        return f"substring({self._generate_text()} SIMILAR {quote_text(pattern)} ESCAPE '#')"

    def _generate_like_call(self) -> str:
        pattern = self._join_choices([*"aAb%%%_éÉ", "\\_"], 5)
        return f"{self._generate_text()} {self._random.choice(['LIKE', 'ILIKE'])} {quote_text(pattern)}"

    def _choose_datetime_patterns(self, groups: list[list[str]]) -> list[str]:
        return [
            self._random.choice([""] * 8 + ["FM", "TM"])
            + self._random.choice(group)
            + self._random.choice([""] * 12 + ["th", "TH"])
            for group in self._random.sample(groups, self._random.randint(1, 6))
        ]

    def _join_datetime_patterns(self, patterns: list[str]) -> str:
        return quote_text("".join(pattern + self._random.choice(SEPARATORS) for pattern in patterns))

    def _generate_datetime_call(self) -> str:
        choice = self._random.random()
        seconds = f"{self._random.uniform(-2e5, 2e5):.6f} seconds"
        if choice < 0.15:
            template = self._join_datetime_patterns(
                self._choose_datetime_patterns(TIME_PATTERNS + INTERVAL_PATTERNS)
            )
            months, days = self._random.randint(-30, 30), self._random.randint(-40, 40)
            return f"to_char(interval '{months} months {days} days {seconds}', {template})"
        days = self._random.choice(
            [self._random.randint(-20_000, 20_000), self._random.randint(-900_000, 900_000)]
        )
        value = f"timestamptz '2000-01-01' + interval '{days} days {seconds}'"
        groups = (
            TIME_PATTERNS + ZONE_PATTERNS + self._random.choice([GREGORIAN_PATTERNS] * 3 + [ISO_PATTERNS])
        )
        patterns = self._choose_datetime_patterns(groups + [["OF", "TZ"]] * (choice < 0.35))
        patterns[0] = self._random.choice([""] * 9 + ["FX"]) + patterns[0]
        template = self._join_datetime_patterns(patterns)
        text = f"to_char({value}, {template})"
        if choice < 0.35:
            return text
        if choice < 0.6:
            template = self._join_datetime_patterns(patterns)
        return f"{self._random.choice(['to_date', 'to_timestamp'])}({text}, {template})::text"

    def _generate_number_template(self) -> str:
        return quote_text(
            self._random.choice(["", "", "FM"])
            + self._random.choice([""] * 6 + ["S", "MI", "PL", "SG", "L", '"a\\"b"', '\\"', "$", "B"])
            + self._join_choices("99999900,G ", 6)
            + self._random.choice("90")
            + self._random.choice(["", ".", ".", "D", "V"])
            + self._join_choices("9990", 4)
            + self._random.choice(
                [""] * 6 + ["S", "MI", "PL", "SG", "PR", "th", "TH", " L", "%", "EEEE", " €"]
            )
        )

    def _generate_number_call(self) -> str:
        type_name = self._random.choice(["numeric", "numeric", "int4", "int8", "float4", "float8"])
        magnitude = 10 ** self._random.randint(-3, 5)
        number = f"{self._random.uniform(-magnitude, magnitude):.{self._random.randint(0, 5)}f}"
        if not type_name.startswith("int") and self._random.random() < 0.03:
            number = self._random.choice(["NaN", "Infinity", "-Infinity"])
        template = self._random.choice([self._generate_number_template()] * 20 + ["'RN'", "'FMrn'"])
        text = f"to_char('{number}'::numeric::{type_name}, {template})"
        return self._random.choice(
            [
                text,
                text,
                f"to_number({text}, {template})",
                f"to_number({text}, {self._generate_number_template()})",
            ]
        )
