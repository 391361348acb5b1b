#include "storage/xml.h"

#include <expat.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>

namespace handoff {
namespace {

// Bounds the recursion of XmlElement's destructor.
constexpr size_t kMaxDepth = 32;

struct TreeBuilder {
  XML_Parser parser;
  std::vector<XmlElement> open_elements{1};  // The first one is the parent of the root.

  static void open_element(void* argument, const char* name, const char**) {
    TreeBuilder& self = *static_cast<TreeBuilder*>(argument);
    self.open_elements.push_back({.name = name});
    if (self.open_elements.size() > kMaxDepth) XML_StopParser(self.parser, XML_FALSE);
  }
  static void close_element(void* argument, const char*) {
    std::vector<XmlElement>& elements = static_cast<TreeBuilder*>(argument)->open_elements;
    elements[elements.size() - 2].children.push_back(std::move(elements.back()));
    elements.pop_back();
  }
  static void add_text(void* argument, const char* text, int length) {
    static_cast<TreeBuilder*>(argument)->open_elements.back().text.append(text, length);
  }
};

}  // namespace

std::string_view XmlElement::get_text(std::string_view child_name) const {
  const auto child = std::ranges::find(children, child_name, &XmlElement::name);
  return child == children.end() ? std::string_view() : child->text;
}

std::optional<XmlElement> parse_xml(std::string_view text) {
  // While it completes an upload, a server may send blanks before the XML declaration.
  text.remove_prefix(std::min(text.find('<'), text.size()));
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(XML_ParserCreate(nullptr), XML_ParserFree);
  TreeBuilder builder{parser.get()};
  XML_SetUserData(parser.get(), &builder);
  XML_SetElementHandler(parser.get(), TreeBuilder::open_element, TreeBuilder::close_element);
  XML_SetCharacterDataHandler(parser.get(), TreeBuilder::add_text);
  if (XML_Parse(parser.get(), text.data(), text.size(), XML_TRUE) != XML_STATUS_OK) return std::nullopt;
  return std::move(builder.open_elements.front().children.front());
}

bool is_xml_text(std::string_view text) {
  const auto is_forbidden = [](unsigned char byte) {
    return byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
  };
  return std::ranges::none_of(text, is_forbidden) && text.find("\uFFFE") == text.npos &&
         text.find("\uFFFF") == text.npos;
}

std::string escape_xml_text(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("<>&\r\n\t").find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    }
  }
  return escaped;
}

}  // namespace handoff
