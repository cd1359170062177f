"""Generated statements as trees, which can be rendered for each protocol and minimized."""

import dataclasses
import random
import typing

from .outcome import Protocol, Request

TYPE_OIDS = {
    "bool": 16, "bytea": 17, "int8": 20, "int2": 21, "int4": 23, "text": 25, "float4": 700, "float8": 701,
    "varchar": 1043, "date": 1082, "time": 1083, "timestamp": 1114, "timestamptz": 1184, "interval": 1186,
    "numeric": 1700, "uuid": 2950, "jsonb": 3802, "int4[]": 1007, "text[]": 1009, "bpchar": 1042,
}


@dataclasses.dataclass(eq=False)
class Literal:
    type_name: str
    choices: typing.Sequence[typing.Optional[str]]
    value: typing.Optional[str]
    is_untyped: bool = False  # Its context decides its type, so it is written without a cast.

    def format_text(self) -> str:
        if self.value is None:
            text = "NULL"
        elif self.type_name in ("int4", "numeric") and self.value.lstrip("-").replace(".", "").isdigit():
            is_exact_type = ("." in self.value) == (self.type_name == "numeric")
            if self.is_untyped or is_exact_type:
                return f"({self.value})" if self.value.startswith("-") else self.value
            text = f"({self.value})"
        else:
            text = "'" + self.value.replace("'", "''") + "'"
        return text if self.is_untyped else f"{text}::{self.type_name}"


@dataclasses.dataclass(eq=False)
class Node:
    parts: list[typing.Union[str, "Node", Literal]]
    family: typing.Optional[str] = None  # Of an expression. One of the same family can replace it.
    is_optional: bool = False


Part = typing.Union[str, Node, Literal]


def make_node(template: str, *children: Part, family: typing.Optional[str] = None) -> Node:
    """Substitutes `children` for the % signs of `template`. A tilde pair, ~~, stands for a percent sign."""
    texts = [text.replace("~~", "%") for text in template.split("%")]
    parts: list[Part] = [texts[0]]
    for child, text in zip(children, texts[1:], strict=True):
        parts += [child, text]
    return Node(parts, family)


def make_optional(template: str, *children: Part) -> Node:
    return Node(make_node(template, *children).parts, is_optional=True)


def join_parts(parts: typing.Iterable[Part], separator: str = ", ") -> Node:
    return Node([item for part in parts for item in (separator, part)][1:])


def iterate_parts(part: Part) -> typing.Iterator[Part]:
    yield part
    if isinstance(part, Node):
        for child in part.parts:
            yield from iterate_parts(child)


def change_literals(root: Node, generator: random.Random) -> None:
    """A server that caches plans by the text around literals must not reuse their values."""
    for part in iterate_parts(root):
        if isinstance(part, Literal) and generator.random() < 0.7:
            part.value = generator.choice(part.choices)


def render_request(root: Node, template: Request) -> Request:
    """In the extended protocol, literals become parameters."""
    literals: list[Literal] = []

    def render(part: Part) -> str:
        if isinstance(part, str):
            return part
        if isinstance(part, Node):
            return "".join([render(child) for child in part.parts])
        if template.protocol == Protocol.SIMPLE:
            return part.format_text()
        if part not in literals:
            literals.append(part)
        cast = "" if part.is_untyped or part.type_name in TYPE_OIDS else f"::{part.type_name}"
        return f"${literals.index(part) + 1}{cast}"

    return dataclasses.replace(
        template,
        text=render(root),
        parameters=[None if literal.value is None else literal.value.encode() for literal in literals],
        parameter_oids=[0 if item.is_untyped else TYPE_OIDS.get(item.type_name, 0) for item in literals],
    )


def minimize_tree(root: Node, still_differs: typing.Callable[[], bool], max_attempt_count: int = 400) -> None:
    """Removes clauses and replaces expressions by their operands for as long as `still_differs` holds."""
    pending = [root]
    while pending and max_attempt_count > 0:
        node = pending.pop()
        candidates: list[list[Part]] = [[]] if node.is_optional and node.parts else []
        if node.family is not None:
            operands = [part for part in node.parts if isinstance(part, Node) and part.family == node.family]
            candidates += [operand.parts for operand in operands]
            if any(isinstance(part, Node) for part in node.parts):
                candidates.append([f"NULL::{node.family}"])
                if node.family == "bool":
                    candidates.append(["true"])
        original = node.parts
        for node.parts in candidates:
            max_attempt_count -= 1
            if still_differs():
                pending.append(node)
                break
        else:
            node.parts = original
            pending += [part for part in original if isinstance(part, Node)]
