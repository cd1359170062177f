#include "sql/functions/regex/program.h"

namespace tusker::sql::regex {
namespace {

// The first preference in the pattern decides for the whole.
Traits CombineTraits(Traits first, Traits second) {
  const bool do_conflict = first.preference != Preference::kNone && second.preference != Preference::kNone &&
                           first.preference != second.preference;
  return {first.preference != Preference::kNone ? first.preference : second.preference,
          first.has_mixed_preferences || second.has_mixed_preferences || do_conflict,
          first.has_capture || second.has_capture, first.has_back_reference || second.has_back_reference};
}

bool IsSingleRepetition(const Node& node) {
  return node.kind == Node::Kind::kRepetition && node.min_count == 1 && node.max_count == 1;
}

}  // namespace

Program::Program(std::string_view pattern_text, std::string_view pattern_flags, CharacterLocale locale)
    : text(pattern_text),
      flags(pattern_flags),
      pattern(ParsePattern(text, flags, locale)),
      automaton(pattern) {
  root = Compile(*pattern.root);
  node_traits_ = {};
  automaton.FinishBuilding();
  const Node* first = pattern.root;
  while (first->kind == Node::Kind::kSequence && !first->children.empty()) first = first->children[0];
  is_anchored =
      first->kind == Node::Kind::kAnchor && static_cast<Anchor>(first->operand) == Anchor::kTextStart;
}

Part* Program::AddLeaf(const Node& node, Traits traits) {
  return AddPart({Part::Kind::kLeaf, traits, automaton.AddFragment(node)});
}

Part* Program::AddConcatenation(const Part* left, const Part* right) {
  const Fragment fragment = automaton.AddFragment();
  automaton.AddEmptyEdge(fragment.entry, left->fragment.entry);
  automaton.AddEmptyEdge(left->fragment.exit, right->fragment.entry);
  automaton.AddEmptyEdge(right->fragment.exit, fragment.exit);
  return AddPart(
      {Part::Kind::kConcatenation, CombineTraits(left->traits, right->traits), fragment, {left, right}});
}

// PostgreSQL ignores {1,1} and {1,1}? on a group that ends a sequence and has no preference of its own.
const Node& Program::GetEffectiveChild(const Node& parent, const Node& child) {
  if (parent.kind != Node::Kind::kSequence || &child != parent.children.back() || !IsSingleRepetition(child))
    return child;
  const Node& atom = *child.children[0];
  const Traits traits = GetTraits(atom);
  return atom.kind != Node::Kind::kBackReference && traits.NeedsDivision() &&
                 traits.preference == Preference::kNone
             ? atom
             : child;
}

Traits Program::GetTraits(const Node& node) {
  if (node.children.empty() || node.max_count == 0)
    return {.has_back_reference = node.kind == Node::Kind::kBackReference};
  if (const auto known = node_traits_.find(&node); known != node_traits_.end()) return known->second;
  io::CheckStackDepth();
  Traits traits{.preference = node.kind == Node::Kind::kAlternation ? Preference::kLongest : node.preference,
                .has_capture = node.kind == Node::Kind::kCapture};
  for (const Node* child : node.children)
    traits = CombineTraits(traits, GetTraits(GetEffectiveChild(node, *child)));
  return node_traits_[&node] = traits;
}

Part* Program::Compile(const Node& node) {
  io::CheckStackDepth();
  const Traits traits = GetTraits(node);
  if (!traits.has_capture && !traits.has_back_reference) return AddLeaf(node, traits);
  if (node.kind == Node::Kind::kSequence) return CompileSequence(node);
  if (node.kind == Node::Kind::kRepetition) return CompileRepetition(node);
  if (node.kind == Node::Kind::kBackReference)
    return AddPart({Part::Kind::kBackReference, traits, automaton.AddFragment(node), {}, node.operand});
  if (node.kind == Node::Kind::kCapture) {
    const Part* body = Compile(*node.children[0]);
    return AddPart({Part::Kind::kCapture, traits, body->fragment, {body}, node.operand});
  }
  Part* alternation = AddPart({Part::Kind::kAlternation, traits, automaton.AddFragment()});
  for (const Node* child : node.children) {
    const Part* branch = alternation->children.emplace_back(Compile(*child));
    automaton.AddEmptyEdge(alternation->fragment.entry, branch->fragment.entry);
    automaton.AddEmptyEdge(branch->fragment.exit, alternation->fragment.exit);
  }
  return alternation;
}

// Adjacent atoms that agree in preference and capture nothing take their share of a match together.
Part* Program::CompileSequence(const Node& sequence) {
  std::vector<Part*> parts;
  Node run{Node::Kind::kSequence};
  Traits run_traits;
  const auto finish_run = [&] {
    if (!run.children.empty()) parts.push_back(AddLeaf(run, std::exchange(run_traits, {})));
    run.children.clear();
  };
  for (const Node* child : sequence.children) {
    child = &GetEffectiveChild(sequence, *child);
    if (const Traits traits = CombineTraits(run_traits, GetTraits(*child)); traits.NeedsDivision()) {
      finish_run();
      parts.push_back(Compile(*child));
    } else {
      run.children.push_back(child);
      run_traits = traits;
    }
  }
  finish_run();
  Part* rest = parts.back();
  for (size_t index = parts.size() - 1; index > 0; --index) rest = AddConcatenation(parts[index - 1], rest);
  return rest;
}

Part* Program::CompileRepetition(const Node& repetition) {
  const Traits traits = GetTraits(repetition);
  const Node& atom = *repetition.children[0];
  if (IsSingleRepetition(repetition) &&
      (repetition.preference == Preference::kNone || GetTraits(atom).preference == Preference::kNone)) {
    Part* part = Compile(atom);
    part->traits = traits;
    return part;
  }
  if (repetition.min_count > 0 && !traits.has_back_reference) {
    // Groups capture the last iteration, so the earlier ones need not be told apart.
    Node earlier = repetition;
    --earlier.min_count;
    if (earlier.max_count != kUnbounded) --earlier.max_count;
    const Part* left = AddLeaf(earlier, {traits.preference});
    return AddConcatenation(left, Compile(atom));
  }
  Part* part = AddPart({Part::Kind::kBackReference,
                        traits,
                        automaton.AddFragment(repetition),
                        {},
                        atom.operand,
                        repetition.min_count,
                        repetition.max_count});
  if (atom.kind != Node::Kind::kBackReference) {
    part->kind = Part::Kind::kIteration;
    part->children = {Compile(atom)};
  }
  return part;
}

}  // namespace tusker::sql::regex
