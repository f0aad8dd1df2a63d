//! Soft state: source lists, pointer, focus areas, descriptions and questions.
