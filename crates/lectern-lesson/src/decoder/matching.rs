//! Finds the unknowns that sparse equations determine, from their structure alone.
//!
//! This is the Dulmage-Mendelsohn decomposition. Given a maximum matching of equations and unknowns,
//! an unknown is undetermined if an alternating path leads to it from an unmatched one. It spares
//! the decoder a matrix for each column, and an elimination that would fail.

const UNMATCHED: u32 = u32::MAX;
/// A square system is singular once in 255 times, so a solver also takes spare equations.
const SPARE_EQUATION_COUNT: usize = 2;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct SolvablePart {
    /// The indices of equations that determine all of their unknowns, if no coefficients cancel.
    pub equations: Vec<usize>,
    /// The indices of the equations that add nothing to those.
    pub redundant_equations: Vec<usize>,
    /// The number of undetermined equations that shared unknowns connect with the first equation.
    pub connected_equation_count: usize,
    /// The number of further equations that determining their unknowns takes.
    pub deficit: usize,
}

/// Examines the equations whose unknowns, each below `unknown_count`, are in `terms`.
pub(super) fn find_solvable_part(terms: &[Vec<u32>], unknown_count: usize) -> SolvablePart {
    let matched_unknowns = match_equations(terms, unknown_count);
    let mut equations_of_unknown: Vec<Vec<u32>> = vec![Vec::new(); unknown_count];
    for (equation, unknowns) in terms.iter().enumerate() {
        for &unknown in unknowns {
            equations_of_unknown[unknown as usize].push(equation as u32);
        }
    }
    let mut is_unknown_open = vec![true; unknown_count];
    for &unknown in matched_unknowns.iter().filter(|&&index| index != UNMATCHED) {
        is_unknown_open[unknown as usize] = false;
    }
    let mut stack: Vec<usize> = (0..unknown_count).filter(|&i| is_unknown_open[i]).collect();
    let mut is_equation_open = vec![false; terms.len()];
    while let Some(unknown) = stack.pop() {
        for &equation in &equations_of_unknown[unknown] {
            if !std::mem::replace(&mut is_equation_open[equation as usize], true) {
                // The matching is maximum, so every equation on an alternating path is matched.
                let next_unknown = matched_unknowns[equation as usize] as usize;
                is_unknown_open[next_unknown] = true;
                stack.push(next_unknown);
            }
        }
    }

    let mut part = SolvablePart::default();
    let mut spare_count = 0;
    for equation in (0..terms.len()).filter(|&index| !is_equation_open[index]) {
        spare_count += usize::from(matched_unknowns[equation] == UNMATCHED);
        if matched_unknowns[equation] != UNMATCHED || spare_count <= SPARE_EQUATION_COUNT {
            part.equations.push(equation);
        } else {
            part.redundant_equations.push(equation);
        }
    }

    let mut connected_unknown_count = 0;
    if is_equation_open.first_mut().is_some_and(std::mem::take) {
        stack.push(0);
    }
    while let Some(equation) = stack.pop() {
        part.connected_equation_count += 1;
        for &unknown in &terms[equation] {
            if std::mem::take(&mut is_unknown_open[unknown as usize]) {
                connected_unknown_count += 1;
                let others = equations_of_unknown[unknown as usize].iter();
                let others = others.map(|&other| other as usize);
                stack.extend(others.filter(|&other| std::mem::take(&mut is_equation_open[other])));
            }
        }
    }
    part.deficit = connected_unknown_count - part.connected_equation_count;
    part
}

/// Returns each equation's unknown in a maximum matching, from a breadth-first search for each.
fn match_equations(terms: &[Vec<u32>], unknown_count: usize) -> Vec<u32> {
    let mut matched_unknowns = vec![UNMATCHED; terms.len()];
    let mut matched_equations = vec![UNMATCHED; unknown_count];
    // The equation from which the search reached each unknown. A failed search keeps its marks,
    // because no later path can pass through those unknowns.
    let mut predecessors = vec![UNMATCHED; unknown_count];
    let mut visited: Vec<u32> = Vec::new();
    for root in 0..terms.len() as u32 {
        visited.clear();
        let (mut equation, mut next_index) = (root, 0);
        let free_unknown = 'search: loop {
            for &unknown in &terms[equation as usize] {
                if predecessors[unknown as usize] == UNMATCHED {
                    predecessors[unknown as usize] = equation;
                    visited.push(unknown);
                    if matched_equations[unknown as usize] == UNMATCHED {
                        break 'search Some(unknown);
                    }
                }
            }
            let Some(&unknown) = visited.get(next_index) else {
                break None;
            };
            (equation, next_index) = (matched_equations[unknown as usize], next_index + 1);
        };
        let Some(mut unknown) = free_unknown else {
            continue;
        };
        while unknown != UNMATCHED {
            let equation = predecessors[unknown as usize];
            matched_equations[unknown as usize] = equation;
            unknown = std::mem::replace(&mut matched_unknowns[equation as usize], unknown);
        }
        for &unknown in &visited {
            predecessors[unknown as usize] = UNMATCHED;
        }
    }
    matched_unknowns
}
